# Settings of one node. Every role reads the common keys and its own section, and ignores the other sections.
# `vokalo relay --config FILE --check` validates a file and prints the result.
# A flag (--public-url) overrides a variable (VOKALO_PUBLIC_URL), which overrides this file.
# A line such as "#key: value" is an optional key with an example value.
version: 1

# Unique in the cluster. IDs that start with "auto-" belong to the autoscaler.
id: node-1
# Where other nodes reach this one, over mutual TLS. A directory replica's must be one of replicas.
advertise: 10.0.0.1:7400
# Default: the port of advertise, on all addresses.
#listen: 10.0.0.1:7400

# The directory replicas: 1, 3, 5 or 7, in the same order on every node.
replicas:
  - 10.0.0.1:7400
  - 10.0.0.2:7400
  - 10.0.0.3:7400

# key_directory is what `vokalo issue-keys` wrote for this id. Defaults: /etc/vokalo/keys/ROLE and /var/lib/vokalo/ROLE.
#key_directory: /etc/vokalo/keys/relay
#data_directory: /var/lib/vokalo/relay

# The link of a relay or an origin. Admission fills it, so state what it really delivers.
egress_mbps: 1000
# Default: egress_mbps.
#ingress_mbps: 1000

# /metrics, /healthz, /readyz and /debug/pprof, without authentication: use loopback or a private network. Default: off.
monitor_listen: 127.0.0.1:7402
# debug, info, warn or error.
log_level: info
# text or json.
log_format: text

relay:
  # central, cloud or edge.
  tier: edge
  # A cloud relay exchanges this for its certificate. Set it as VOKALO_LAUNCH_TOKEN, from the launch request.
  #launch_token: ""
  # Viewers are redirected within their region first.
  region: west
  # a or b: the hall in which a central relay stands. Default: unknown.
  #hall: ""
  # Rack or host whose relays can fail together. Default: the host of advertise, unless that is loopback.
  #rack: ""
  # Outbound rate of the link that all central relays share; give each the same. Default: estimated.
  #site_mbps: 0
  # Where viewers and broadcasters reach this relay. Redirects and handoffs name it.
  public_url: https://edge-1.example.com
  # Default: the port of public_url, on all addresses.
  #public_listen: :443
  # Where admitted clients resume, ahead of newcomers. Clients must reach it too. Equal to public_url, it is off.
  # Default: with tls, public_url with a port that is 1000 higher; without, off.
  #resume_url: https://edge-1.example.com:1443
  # Default: the port of resume_url, on the address of public_listen.
  #resume_listen: :1443
  # HTTPS. The files are reloaded when they change. Without them the listener speaks plain HTTP.
  #tls:
    #certificate_file: /etc/vokalo/tls/fullchain.pem
    #key_file: /etc/vokalo/tls/privkey.pem
    # With an ECDSA and an RSA certificate, clients get the cheaper ECDSA unless they support only RSA.
    #second_certificate_file: /etc/vokalo/tls/rsa-fullchain.pem
    #second_key_file: /etc/vokalo/tls/rsa-privkey.pem
  # For stock encoders, on owned relays only. RTMPS needs tls. Default: off.
  #rtmp_listen: :1935
  #rtmps_listen: :1936
  #srt_listen: :9710
  # SRT encoders must encrypt with this passphrase of 10 to 79 bytes. Default: they must not encrypt.
  #srt_passphrase: change-this-passphrase
  # The UDP and TCP port for the media of browsers and other WHIP senders, and the addresses at which they reach it.
  # Default: off, and the host of public_url.
  #whip_listen: :8189
  #whip_hosts: [203.0.113.7]
  # How long viewers wait for a stock encoder that has stopped cleanly, before its broadcast ends. Up to 25s. Default: 10s.
  #stop_window: 10s
  # Adds lower renditions to hot and announced streams that have one, and makes thumbnails; see docs/guides/transcoding.md. Default: off.
  #ffmpeg: /usr/bin/ffmpeg
  # The most cores for all transcoding and thumbnails. Default: half of the relay's.
  #transcode_cores: 4
  # When this relay starts, it does `vokalo policy set --playback token` for the whole cluster. false changes nothing.
  #require_playback_token: true
  # Requests per second from one address. Default: 20000.
  #max_request_rate: 20000
  # What a CDN must send in the header Vokalo-CDN-Secret; see docs/guides/cdn.md. Default: a pull needs only its URL.
  #cdn_secret: replace-with-a-random-string

origin:
  # a or b. Every shard needs one origin in each hall.
  hall: a
  # From 0 to the number of shards - 1; see `vokalo shard list`.
  shard: 0
  # Delete older segments. Use one value in both halls. Default: delete nothing.
  #retention: 30d
  # Move recordings to S3-compatible storage; see docs/guides/archive.md. Use the same values in both halls. Default: off.
  #archive:
  #  bucket: vokalo-recordings
  #  endpoint: https://s3.eu-west-1.amazonaws.com
  #  region: eu-west-1
  #  access_key_id: replace-with-the-key-id
  #  secret_access_key: replace-with-the-secret
  #  # How long a segment also stays on the hall's disk. Default: 1h, or half of a shorter retention.
  #  local_retention: 1h

directory:
  # Origins per hall when the cluster is created. `vokalo shard grow` adds more.
  shard_count: 1
  # a or b: the hall in which this replica stands. Default: unknown.
  #hall: a
  # The admin API and the dashboard. Without tls, the admin token crosses the network in clear. Default: off.
  admin_listen: 127.0.0.1:7401
  # Where a dashboard finds this replica when its own fails. Default: from admin_listen and advertise.
  #admin_url: https://directory-1.example.com:7401
  #tls:
    #certificate_file: /etc/vokalo/tls/fullchain.pem
    #key_file: /etc/vokalo/tls/privkey.pem
    # With an ECDSA and an RSA certificate, clients get the cheaper ECDSA unless they support only RSA.
    #second_certificate_file: /etc/vokalo/tls/rsa-fullchain.pem
    #second_key_file: /etc/vokalo/tls/rsa-privkey.pem
  # How long a show stays open for a broadcaster that lost its connection. From 30s to 1h. Default: 30s.
  #show_window: 30s
  # Autoscaling; see docs/guides/scaling.md. Default: off.
  #cloud:
    #quota: 40
    #node_mbps: 5000
    #command: [/etc/vokalo/provider-ec2.sh, production, vokalo-relay]
    #batch_size: 40
  # Receivers of stream events; see docs/guides/webhooks.md. A secret has at least 16 bytes.
  #webhooks:
    #- url: https://shop.example.com/hooks/vokalo
    #  secret: replace-with-a-random-secret
