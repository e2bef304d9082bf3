# Cheaper joins

## Problem

A one-core edge that gets 260 joins a second with RSA-2048 spent most of its core on them. A join over HTTP/2 cost 1.5 to 2.0 times its ECDSA handshake, and 1.3 to 1.6 times with RSA.

## Options

µs of the relay's CPU time, from `make bench-browser`: three alternating runs of 978078e and 7e67c1b on an idle machine with AVX-512 IFMA.

| | Before | After |
| --- | --- | --- |
| ECDSA handshake | 552, 550, 677 | 517, 552, 498 |
| ECDSA join | 906, 1,093, 1,014 | 620, 629, 627 |
| RSA handshake | 1,699, 1,684, 1,762 | 1,274, 1,649, 1,326 |
| RSA join | 2,231, 2,614, 2,331 | 1,434, 1,806, 1,774 |

**A leaner join** came with the delivery engine: no goroutines, buffers or `net/http` request. It is the whole gain with ECDSA, 390 µs. That is a sixth of an RSA join, which does not suffice.

**libcrypto as the signer** (chosen). By itself, `BenchmarkSign` gave 440 µs against Go's 1,728 on a busy machine. In a join benchmark with 32 clients on an 8-vCPU machine the handshake took 1,060 to 1,230 µs,
and 2,330 to 2,440 with Go's signer on the busy one. The idle machine's gain above is smaller, 370 µs, and varies more. Part of that is the runtime: on one processor its monitor thread hands the processor to
another thread during each call into the library, and took a tenth of the relay's time in a profile of joins.

The price is the static binary: `go-crypto-openssl` needs no cgo, but its binary needs glibc. The tag `static` builds the old kind, and a host without `libcrypto.so.3` gets Go's signer.

**Two certificates** cost nothing, and are what an operator should use: every browser then gets ECDSA.

Resumption saves little with ECDSA, 660 µs against 669 in one run, since the key exchange is most of a handshake.

## The watch page

It is three files of 29 KB in gzip, on the connection that then plays. They leave after live media, and are charged to the link budget of newcomers; otherwise they would pile up in memory on a full link.
