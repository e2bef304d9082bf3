# A flood of joins crashed a relay under a data limit

An HTTPS edge with 1,000 viewers, RSA and `prlimit --data=192000000` died under 2,000 joins a second, with eight busy loops on its two cores: `pthread_create failed`.
With four loops and a link that admitted no more viewers, it survived at 185 MB.

The first guess was handshakes that pile up. The relay never had more than 53 goroutines. `RLIMIT_DATA` counts mappings that are never touched, so 52 MB of
resident memory were 164 MB of data, and each further thread adds 8 MB. Admission, intake and the collector knew only the cgroup's limit, and let the heap grow to 44 MB.

They now also keep to what the data limit leaves beside those mappings and the stacks of future threads. Four runs with 4 to 12 loops survived, at 168 to 173 MB, and the first
1,000 viewers stayed within 1.3 s at the end of each. The price is that nine in ten joins of the flood are reset: the connections that may wait are a share of that smaller limit.

Handshakes could pile up too, in another way: those that were evicted or finished were in no bounded set. They are now counted until their goroutine ends.

`access/join-flood-under-data-limit.py` fails 4 of 4 runs on 0001eadc and passes 3 of 3. Under that limit the relay now admits about 900 of its 1,000 viewers, and queues the rest.
