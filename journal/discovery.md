# Discovery

## Problem

An app had to ship a list of relays, and a shopper who waited on the watch page knew only the page's relay. When that was drained, the shopper was stranded.
Handshakes are the scarce resource in a sale (https-overload.md), so discovery must not add one to a join.

## Options

None was measured under load; the costs are counts of requests and connections.

| Option | Cost to a join that is admitted | Cost to a queued viewer |
| --- | --- | --- |
| Ask first, then join at a listed relay | A round trip and a second handshake | The same |
| List relays in every refusal | None | About 500 bytes on each retry, and nothing cacheable |
| **Join first, and ask only while waiting** | None | One request a minute, on the refusal's connection |

An admitted viewer needs no list, since its session record has fallbacks. A client with three configured entries skips discovery.

## What went wrong

- The Go viewer first lent its kept connection to discovery, and opened another if the retry was due before that returned. The existing test
  of kept connections counted 3 for 2. The retry now waits for the connection.
- One list for everybody would send a crowd to the same few relays, and a complete list of 600 edges is about 25 KB. Each relay ranks the edges by a hash of both IDs and lists its first few.

A publisher does open a connection for discovery: its driver keeps none, and sellers are a fiftieth of the viewers.
