# An encoder's relay trusted no other gateway

**Found by:** a model testing the clients.

**How it showed:** With a private authority, an RTMPS stream ended when its relay lost the origins.

**Cause:** The relay's publisher used only the system's authorities.

**Fix:** It asks the public port, by an ALPN name, for the cluster certificate, and accepts that or one that the system trusts. A target of release 547cd82, or a proxy that terminates TLS, still needs the latter.

**Cost:** The ALPN name `vokalo-node/1`, and `PublisherOptions.GetTLSConfig`. Any client can obtain a relay's cluster certificate, which names its node. Speed not measured.

**Tests:** `TestRelayVerifiesAPublicPortByTheClusterCertificate`. `history/encoder-stuck-with-private-authority.py` failed before the fix, and passed 3 of 3 runs with it.
