# A CDN whose viewers hold nothing at a relay

## The problem

The first design listed the CDN's segments in each viewer's own playlist at a relay. That playlist cost 1.8 kB/s of the failover reserve, and
about 200 cores for a million viewers. When the reserve was used up, newcomers were queued beside an idle CDN. The native player never
overflowed. A segment's ticket named a minute and a stream, so a URL could be edited to fetch a later broadcast for ten minutes.

## Reloading

| Option | Result |
| --- | --- |
| Blocking reload through the CDN | About 1.5 s less delay, by estimate. Not built. The CDN cannot tell a blocked request from a frozen relay, so its timeout would have to exceed the wait for filler, 4.5 s. A CDN that leaves the query out of its key, as CloudFront does by default, would answer without the requested segment |
| `X-Accel-Expires` with an absolute second | Halves nginx's staleness. Not built: a clock that is ahead makes playlists uncacheable, and one that is behind stops them |
| **Polling, with `max-age=1` and `HOLD-BACK=4`** | Chosen. Every pull is answered within 0.5 s, so a timeout of 0.7 s finds a frozen relay. nginx counts whole seconds, and keeps such a playlist for up to 2 s |

## One URL, several relays

A cache makes several relays' playlists the versions of one, so they must agree as reloads do.

- The CDN has its own feed at each relay, which is discarded after a freeze or a lost upstream. Otherwise the relay would list filler under numbers that
  another had listed as video.
- The first run with nginx froze a relay, woke it and killed it. The checker found that the first number fell from 63751555 to 63751553: the woken relay had
  started a short playlist, and the other still had its 10 s. A relay now lists only 4 s after a pause in the pulls.
- Chromium's own player failed at one of two joins: it starts three segments from the end, and a shared playlist cannot wait for each newcomer's keyframe. Its playlist now advances only when a keyframe is there.
- In one run the frozen relay's own viewers filled the other's reserve first, and the CDN's pull was refused for the whole audience. A first copy is now taken regardless.
- nginx counts a 503 as a failure if `proxy_next_upstream` names it. Requests for one missing segment would then disable every relay. The recipe repeats a 503 through a second
  upstream block that counts nothing.

## The show in the ticket

Relays did not know a stream's show. A status message without a previous broadcast cannot be extended, since the previous release parses any trailing bytes as one.
The show therefore takes the field of the last sequence, which has no meaning while a stream is on air. Old relays pass it on unchanged.

An old relay refuses the new URLs with 400 or 401, on which nginx tries no other. The directory therefore withholds the CDN from new relays while an old owned one is usable.

## Returning

| Option | Result |
| --- | --- |
| One steering manifest for all | Everybody returns at once |
| Cohorts of geometric sizes, whose pulls also estimate the audience | Not built: about 40 manifests, so the pulls would grow with the audience up to a million |
| **Eight equal cohorts, of which the directory's share is asked in each interval** | Chosen. A cohort that is asked gets another `RELOAD-URI`, since a shared answer cannot say "stay where you are". That URI is absolute: Shaka resolves a relative one against the multivariant playlist |

The audience is estimated from joins. Returns are not counted, because a viewer returns at another relay than it left. The estimate falls by the share that was asked.
A player that ignores steering is then missed; it is not demand that relays could meet.

The estimate is not in a relay's deficit. There it would have made the spare capacity 0, and held back every upgrade for as long as anyone was at the CDN.

## Where the delay goes

"3.4 to 7.4 s behind capture" was the age of the picture in seven stock players, also after an encoder's absence. Promise 3 is about the download, which nothing measured.
`test/cdn` now does. Its viewers reload every 0.5 s, so add 0.5 s for a stock player.

| Longest download after capture | No fault | The pulled relay freezes, and is killed |
| --- | --- | --- |
| `max-age=1`, one run | 3.38 s | 3.61 s |
| nginx's own second in the cache key of playlists | 2.30 and 1.78 s | 2.98 and 2.35 s |

nginx kept a playlist for 2 s. The key needs no agreement between clocks, as `X-Accel-Expires` would. It costs 4.4 pulls a second for 3.6, and 6% more bytes.
`max-age` also let a browser keep the playlist for another second, so it is now `s-maxage`; that was not measured by itself.

`HOLD-BACK=3` was tried next, and undone. In each of four runs a stock player froze for 0.9 to 4.2 s, and pictures were no younger (3.2 to 6.2 s), since a player that stalls stays behind.
