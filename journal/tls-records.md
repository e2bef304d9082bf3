# Who makes the TLS records

## Problem

The fan-out took over the sending half of a TLS 1.3 connection with a record layer of its own, `Sealer`, and with AES-GCM in
assembly on 512-bit registers. It never read the peer again. So it ignored a KeyUpdate that requested one in return, and an alert, and
it sent no `close_notify`. HLS connections stayed on `crypto/tls`, but the layer beneath dropped whatever TLS wrote while reading:
after a peer's KeyUpdate the server changed its key and the peer never learned of it.

## Options

`make bench-edge ARGS='-transport tls -server vokalo -viewers 2000 -cores 4 -runs 1'` at 150 KB, alternating between the builds, on a
shared AMD EPYC machine with VAES. The unit is µs of CPU per viewer-second. The parent of commit 33c8d2c has `Sealer` and the assembly.

| Records by | First series | Second series | Resident KB per viewer |
| --- | --- | --- | --- |
| `Sealer` with the assembly | 64.4, 70.0, 69.2 | 60.7, 67.1, 74.4 | 4.6, from `edge-fan-out.md` |
| `Sealer` with the standard library's AES-GCM | | 96.9, 112.5, 113.0 | |
| `crypto/tls`, coalesced into one write (chosen) | 95.9, 110.1, 114.3 | 102.1, 120.5, 117.5 | 16.2, with 8,000 viewers after 40 s |

`edge-fan-out.md` had found the assembly's gain to be within the noise, and the decision to delete it rested on that. **On this machine
that is wrong:** the assembly saves 37%, and the record layer by itself 5%. It was deleted all the same: it is cryptographic code that
nobody else reviews, and it needs the own record layer, which would also need a receiving half, with the peer's keys and sequence numbers,
to be correct. Without the assembly the record layer buys 5% and 12 KB per viewer, which does not pay for that.

A full 1 Gbit/s link of 150 KB viewers takes 8% of a core instead of 5%, so the link still binds first. Where it does not, kernel TLS or a
standard library that uses VAES would return the difference; neither was available here.

## Result

`internal/platform/rawsocket` serves native and HLS connections. Records that TLS writes while reading are held and go out before the next
data, as RFC 8446 section 4.6.3 requires of a KeyUpdate. Its test runs `openssl s_client` through three requested key updates and a `close_notify`.
