openapi: 3.1.0
info:
  title: Vokalo admin API
  version: '1'
  description: Every directory replica serves it on directory.admin_listen. docs/reference/admin-api.md explains the fields,
    the errors and retries. An operation's x-scopes lists the kinds of token that it takes, as in `vokalo token
    KIND`. A publish token must be that of the stream. Rates are bytes per second on the wire. Later releases
    add fields.
servers: [{url: 'http://127.0.0.1:7401'}]
security: [{bearer: []}, {query: []}]
paths:
  /v1/status:
    get:
      operationId: getStatus
      summary: Summarize the cluster
      x-scopes: [read, moderate, admin]
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Status'}}}
        4XX: {$ref: '#/components/responses/Error'}
        '503': {$ref: '#/components/responses/Error'}
  /v1/incidents:
    get:
      operationId: listIncidents
      summary: List active and past problems, the latest first
      x-scopes: [read, moderate, admin]
      responses:
        '200':
          description: Success
          content:
            application/json: {schema: {type: array, items: {$ref: '#/components/schemas/Incident'}}}
        4XX: {$ref: '#/components/responses/Error'}
        '503': {$ref: '#/components/responses/Error'}
  /v1/history:
    get:
      operationId: getHistory
      summary: List one sample a second
      x-scopes: [read, moderate, admin]
      parameters:
        - {name: term, in: query, schema: {type: integer}}
        - name: after
          in: query
          schema: {type: integer}
          description: If the term is unchanged, only the samples after this index
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/History'}}}
        4XX: {$ref: '#/components/responses/Error'}
        '503': {$ref: '#/components/responses/Error'}
  /v1/replica:
    get:
      operationId: getReplica
      summary: Describe the replica that answers, also without a leader
      x-scopes: [read, moderate, admin]
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Replica'}}}
        4XX: {$ref: '#/components/responses/Error'}
        '503': {$ref: '#/components/responses/Error'}
  /v1/request-id:
    get:
      operationId: getRequestId
      summary: Get an ID for one change
      x-scopes: [read, moderate, admin]
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/RequestID'}}}
        4XX: {$ref: '#/components/responses/Error'}
        '503': {$ref: '#/components/responses/Error'}
  /v1/experience:
    get:
      operationId: getExperience
      summary: Summarize what viewers report, by region and by stream
      x-scopes: [read, moderate, admin]
      parameters:
        - name: limit
          in: query
          schema: {type: integer, minimum: 0, maximum: 100, default: 20}
          description: Number of streams
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/ExperienceSummary'}}}
        4XX: {$ref: '#/components/responses/Error'}
        '503': {$ref: '#/components/responses/Error'}
  /v1/nodes:
    get:
      operationId: listNodes
      summary: List all nodes by ID
      x-scopes: [read, moderate, admin]
      responses:
        '200':
          description: Success
          content:
            application/json: {schema: {type: array, items: {$ref: '#/components/schemas/Node'}}}
        4XX: {$ref: '#/components/responses/Error'}
        '503': {$ref: '#/components/responses/Error'}
  /v1/nodes/{node}:
    parameters: [{$ref: '#/components/parameters/node'}]
    get:
      operationId: getNode
      summary: Describe a node
      x-scopes: [read, moderate, admin]
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Node'}}}
        4XX: {$ref: '#/components/responses/Error'}
        '503': {$ref: '#/components/responses/Error'}
    delete:
      operationId: removeNode
      summary: Delete the record of a stopped, owned node
      x-scopes: [admin]
      parameters:
        - name: if_incarnation
          in: query
          schema: {type: integer}
          description: Must equal the node's incarnation
        - {$ref: '#/components/parameters/requestId'}
      responses:
        '200': {description: Success, content: {application/json: {schema: {type: object}}}}
        4XX: {$ref: '#/components/responses/Error'}
        '503': {$ref: '#/components/responses/Error'}
  /v1/nodes/{node}/drain:
    parameters: [{$ref: '#/components/parameters/node'}]
    post:
      operationId: drainNode
      summary: Start the drain of a relay
      x-scopes: [admin]
      parameters:
        - name: if_incarnation
          in: query
          schema: {type: integer}
          description: Must equal the node's incarnation
        - {$ref: '#/components/parameters/requestId'}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Node'}}}
        4XX: {$ref: '#/components/responses/Error'}
        '503': {$ref: '#/components/responses/Error'}
  /v1/nodes/{node}/undrain:
    parameters: [{$ref: '#/components/parameters/node'}]
    post:
      operationId: undrainNode
      summary: Cancel a drain
      x-scopes: [admin]
      parameters:
        - name: if_incarnation
          in: query
          schema: {type: integer}
          description: Must equal the node's incarnation
        - {$ref: '#/components/parameters/requestId'}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Node'}}}
        4XX: {$ref: '#/components/responses/Error'}
        '503': {$ref: '#/components/responses/Error'}
  /v1/streams:
    get:
      operationId: listStreams
      summary: List the open and queued streams
      x-scopes: [read, moderate, admin]
      parameters:
        - {name: order, in: query, schema: {type: string, enum: [name, viewers]}}
        - name: limit
          in: query
          schema: {type: integer, minimum: 0, maximum: 100000, default: 1000}
        - name: after
          in: query
          schema: {type: string}
          description: The previous page's next; not with order=viewers
        - name: holders
          in: query
          schema: {type: boolean, default: true}
          description: false leaves the holders empty, which a feed does not need
        - name: search
          in: query
          schema: {type: string}
          description: A part of the name, in any case
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/StreamPage'}}}
        4XX: {$ref: '#/components/responses/Error'}
        '503': {$ref: '#/components/responses/Error'}
  /v1/streams/{stream}:
    parameters: [{$ref: '#/components/parameters/stream'}]
    get:
      operationId: getStream
      summary: Describe a stream, open or not
      x-scopes: [read, moderate, admin]
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Stream'}}}
        4XX: {$ref: '#/components/responses/Error'}
        '503': {$ref: '#/components/responses/Error'}
  /v1/streams/{stream}/relays:
    parameters: [{$ref: '#/components/parameters/stream'}]
    get:
      operationId: listStreamRelays
      summary: List the relays that carry a stream
      x-scopes: [read, moderate, admin]
      responses:
        '200':
          description: Success
          content:
            application/json: {schema: {type: array, items: {$ref: '#/components/schemas/StreamRelay'}}}
        4XX: {$ref: '#/components/responses/Error'}
        '503': {$ref: '#/components/responses/Error'}
  /v1/streams/{stream}/experience:
    parameters: [{$ref: '#/components/parameters/stream'}]
    get:
      operationId: getStreamExperience
      summary: Summarize what a stream's viewers report, by region
      x-scopes: [read, moderate, admin]
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/ExperienceSummary'}}}
        4XX: {$ref: '#/components/responses/Error'}
        '503': {$ref: '#/components/responses/Error'}
  /v1/streams/{stream}/end:
    parameters: [{$ref: '#/components/parameters/stream'}]
    post:
      operationId: endStream
      summary: End the current broadcast
      x-scopes: [moderate, admin]
      parameters:
        - name: revoke
          in: query
          schema: {type: boolean}
          description: Also refuse the publish tokens issued so far
        - name: if_epoch
          in: query
          schema: {type: integer}
          description: Must equal the stream's epoch
        - {$ref: '#/components/parameters/requestId'}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Stream'}}}
        4XX: {$ref: '#/components/responses/Error'}
        '503': {$ref: '#/components/responses/Error'}
  /v1/streams/{stream}/cues:
    parameters: [{$ref: '#/components/parameters/stream'}]
    post:
      operationId: postCue
      summary: Write a JSON object of up to 1,024 bytes into the video
      x-scopes: [publish, admin]
      parameters: [{$ref: '#/components/parameters/requestId'}]
      requestBody: {required: true, content: {application/json: {schema: {type: object}}}}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/CueReceipt'}}}
        4XX: {$ref: '#/components/responses/Error'}
        '503': {$ref: '#/components/responses/Error'}
  /v1/streams/{stream}/clips:
    parameters: [{$ref: '#/components/parameters/stream'}]
    post:
      operationId: createClip
      summary: Make a clip
      x-scopes: [publish, admin]
      parameters: [{$ref: '#/components/parameters/requestId'}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/ClipRequest'}}}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Clip'}}}
        4XX: {$ref: '#/components/responses/Error'}
        '503': {$ref: '#/components/responses/Error'}
  /v1/streams/{stream}/clips/{clip}:
    parameters: [{$ref: '#/components/parameters/stream'}, {$ref: '#/components/parameters/clip'}]
    delete:
      operationId: releaseClip
      summary: Return a clip to retention
      x-scopes: [publish, admin]
      parameters: [{$ref: '#/components/parameters/requestId'}]
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Recordings'}}}
        4XX: {$ref: '#/components/responses/Error'}
        '503': {$ref: '#/components/responses/Error'}
  /v1/streams/{stream}/recordings:
    parameters: [{$ref: '#/components/parameters/stream'}]
    get:
      operationId: listRecordings
      summary: List clips, and kept and deleted shows
      x-scopes: [publish, read, moderate, admin]
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Recordings'}}}
        4XX: {$ref: '#/components/responses/Error'}
        '503': {$ref: '#/components/responses/Error'}
    delete:
      operationId: deleteRecordings
      summary: End the broadcast, and delete every recording of a stream
      x-scopes: [admin]
      parameters: [{$ref: '#/components/parameters/requestId'}]
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Deletion'}}}
        4XX: {$ref: '#/components/responses/Error'}
        '503': {$ref: '#/components/responses/Error'}
  /v1/streams/{stream}/deletion:
    parameters: [{$ref: '#/components/parameters/stream'}]
    get:
      operationId: getDeletion
      summary: Describe the latest deletion
      x-scopes: [read, moderate, admin]
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Deletion'}}}
        4XX: {$ref: '#/components/responses/Error'}
        '503': {$ref: '#/components/responses/Error'}
  /v1/streams/{stream}/shows/{show}:
    parameters: [{$ref: '#/components/parameters/stream'}, {$ref: '#/components/parameters/show'}]
    delete:
      operationId: deleteShow
      summary: Delete a show that has ended, with its clips
      x-scopes: [admin]
      parameters: [{$ref: '#/components/parameters/requestId'}]
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Deletion'}}}
        4XX: {$ref: '#/components/responses/Error'}
        '503': {$ref: '#/components/responses/Error'}
  /v1/streams/{stream}/shows/{show}/keep:
    parameters: [{$ref: '#/components/parameters/stream'}, {$ref: '#/components/parameters/show'}]
    put:
      operationId: keepShow
      summary: Exempt a show that has ended from retention
      x-scopes: [admin]
      parameters: [{$ref: '#/components/parameters/requestId'}]
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Recordings'}}}
        4XX: {$ref: '#/components/responses/Error'}
        '503': {$ref: '#/components/responses/Error'}
    delete:
      operationId: releaseShow
      summary: Return a show to retention
      x-scopes: [admin]
      parameters: [{$ref: '#/components/parameters/requestId'}]
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Recordings'}}}
        4XX: {$ref: '#/components/responses/Error'}
        '503': {$ref: '#/components/responses/Error'}
  /v1/policy:
    get:
      operationId: getPolicy
      summary: Get the policy
      x-scopes: [read, moderate, admin]
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Policy'}}}
        4XX: {$ref: '#/components/responses/Error'}
        '503': {$ref: '#/components/responses/Error'}
    patch:
      operationId: changePolicy
      summary: Set the fields that the body has
      x-scopes: [admin]
      parameters: [{$ref: '#/components/parameters/requestId'}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/Policy'}}}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Policy'}}}
        4XX: {$ref: '#/components/responses/Error'}
        '503': {$ref: '#/components/responses/Error'}
  /v1/trust:
    get:
      operationId: getTrust
      summary: Say which credentials are refused
      x-scopes: [read, moderate, admin]
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Trust'}}}
        4XX: {$ref: '#/components/responses/Error'}
        '503': {$ref: '#/components/responses/Error'}
  /v1/trust/withdrawals:
    post:
      operationId: withdrawCredentials
      summary: Revoke a node, or retire shared credentials
      x-scopes: [admin]
      parameters: [{$ref: '#/components/parameters/requestId'}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/Withdrawal'}}}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Trust'}}}
        4XX: {$ref: '#/components/responses/Error'}
        '503': {$ref: '#/components/responses/Error'}
  /v1/shards:
    get:
      operationId: getShards
      summary: Get the shard table
      x-scopes: [read, moderate, admin]
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Shards'}}}
        4XX: {$ref: '#/components/responses/Error'}
        '503': {$ref: '#/components/responses/Error'}
    put:
      operationId: growShards
      summary: Let origins join up to a number of shards
      x-scopes: [admin]
      parameters: [{$ref: '#/components/parameters/requestId'}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/ShardGrowth'}}}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Shards'}}}
        4XX: {$ref: '#/components/responses/Error'}
        '503': {$ref: '#/components/responses/Error'}
  /v1/sales:
    get:
      operationId: listSales
      summary: List the calendar by opening time
      x-scopes: [read, moderate, admin]
      responses:
        '200':
          description: Success
          content:
            application/json: {schema: {type: array, items: {$ref: '#/components/schemas/Sale'}}}
        4XX: {$ref: '#/components/responses/Error'}
        '503': {$ref: '#/components/responses/Error'}
    post:
      operationId: addSale
      summary: Add a sale, or replace the one with its id
      x-scopes: [admin]
      parameters: [{$ref: '#/components/parameters/requestId'}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/Sale'}}}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Sale'}}}
        4XX: {$ref: '#/components/responses/Error'}
        '503': {$ref: '#/components/responses/Error'}
  /v1/sales/{sale}:
    parameters: [{$ref: '#/components/parameters/sale'}]
    delete:
      operationId: removeSale
      summary: Delete a sale
      x-scopes: [admin]
      parameters:
        - name: if_digest
          in: query
          schema: {type: string}
          description: Must equal the sale's digest
        - {$ref: '#/components/parameters/requestId'}
      responses:
        '200': {description: Success, content: {application/json: {schema: {type: object}}}}
        4XX: {$ref: '#/components/responses/Error'}
        '503': {$ref: '#/components/responses/Error'}
  /:
    get:
      operationId: getDashboard
      summary: Get the dashboard, whose files lie beside it
      security: []
      responses: {'200': {description: The page, content: {text/html: {}}}}
webhooks:
  events:
    post:
      operationId: receiveEvents
      summary: The leader posts to each entry of directory.webhooks
      security: []
      parameters:
        - name: Vokalo-Signature
          in: header
          required: true
          schema: {type: string, pattern: '^t=[0-9]+,v1=[0-9a-f]{64}$'}
          description: v1 is the HMAC-SHA256, keyed with the secret, of t, a dot and the exact body
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/WebhookBatch'}}}
      responses: {2XX: {description: Accepted. Any other answer is retried}}
components:
  securitySchemes:
    bearer: {type: http, scheme: bearer}
    query: {type: apiKey, in: query, name: token}
  parameters:
    stream:
      name: stream
      in: path
      required: true
      schema: {type: string, pattern: '^[A-Za-z0-9][A-Za-z0-9._-]{0,127}$'}
    node: {name: node, in: path, required: true, schema: {type: string}}
    sale: {name: sale, in: path, required: true, schema: {type: string}}
    show: {name: show, in: path, required: true, schema: {type: integer}}
    clip: {name: clip, in: path, required: true, schema: {type: string}}
    requestId:
      name: Vokalo-Request-Id
      in: header
      schema: {type: string}
      description: From getRequestId, the same in every attempt of one change
  responses:
    Error:
      description: '400: bad input. 401: no valid token. 403: the token''s scope is too low. 404: no such target.
        409: the target''s state does not permit it. 412: the request ID is stale. 424: in force, but not yet
        saved. 429: too many cues. 503: no leader, or no commit in time; retry at any replica.'
      content: {application/json: {schema: {$ref: '#/components/schemas/Error'}}}
  schemas:
    AutoscalerStatus:
      type: object
      description: The state of the cloud tier.
      required: [demand, capacity, target_count, needed_count, quota, measured_boot_count]
      properties:
        demand: {type: number}
        capacity: {type: number}
        target_count: {type: integer}
        needed_count: {type: integer}
        quota: {type: integer}
        measured_boot_count: {type: integer}
        booting: {type: array, items: {$ref: '#/components/schemas/BootingInstance'}}
        last_action: {type: string}
        last_action_at: {type: string, format: date-time}
        provider_error: {type: string}
    BootingInstance:
      type: object
      description: Capacity that is expected to arrive.
      required: [id, ready_in_ns, limit]
      properties: {id: {type: string}, ready_in_ns: {type: integer}, limit: {type: number}}
    Clip:
      type: object
      description: A part of a show that outlives retention.
      required: [id, show]
      properties:
        id: {type: string, description: Such as 7.310-7.332}
        show: {type: integer}
        start: {type: string, format: date-time}
        end: {type: string, format: date-time}
    ClipRequest:
      type: object
      description: Selects a clip by start and end, or by cue and its margins. Without show it means the latest.
      properties:
        show: {type: integer}
        start: {type: string, format: date-time}
        end: {type: string, format: date-time}
        cue: {type: integer}
        before_seconds: {type: number}
        after_seconds: {type: number}
    CueReceipt:
      type: object
      description: The position of a cue, from which a clip can count.
      required: [id]
      properties: {id: {type: integer}, show: {type: integer}}
    Deletion:
      type: object
      description: The progress of a deletion of recordings.
      required: [stream, epoch, unconfirmed_origins, unerased_origins]
      properties:
        stream: {type: string}
        epoch: {type: integer}
        shows: {type: array, items: {type: integer}}
        unconfirmed_origins: {type: array, items: {type: string}}
        unerased_origins: {type: array, items: {type: string}}
    Distribution:
      type: object
      description: Percentiles of one measure, to within 3%.
      required: [sample_count, p5, median, p95]
      properties:
        sample_count: {type: integer}
        p5: {type: number}
        median: {type: number}
        p95: {type: number}
    Error:
      type: object
      description: A refusal.
      required: [error]
      properties:
        error: {type: string}
        problems: {type: array, items: {$ref: '#/components/schemas/Problem'}}
    Event:
      type: object
      description: A node's log record about a stream.
      required: [time, node, message]
      properties:
        time: {type: string, format: date-time}
        node: {type: string}
        warning: {type: boolean}
        message: {type: string}
        detail: {type: string}
    Experience:
      type: object
      description: What viewers have reported in the last minute. A measure without a sample is absent.
      required: [report_count]
      properties:
        name: {type: string, description: Of the region or the stream}
        report_count: {type: integer}
        first_frame_s:
          $ref: '#/components/schemas/Distribution'
          description: Includes the time in the queue
        stall_share: {$ref: '#/components/schemas/Distribution'}
        stalls_per_minute: {$ref: '#/components/schemas/Distribution'}
        bitrate: {$ref: '#/components/schemas/Distribution', description: 'Of the rendition, in bit/s'}
        delay_s: {$ref: '#/components/schemas/Distribution', description: From capture to the screen}
    ExperienceSummary:
      type: object
      description: The experience of all viewers, or of those of one stream.
      required: [total, regions]
      properties:
        total: {$ref: '#/components/schemas/Experience'}
        regions: {type: array, items: {$ref: '#/components/schemas/Experience'}}
        streams: {type: array, items: {$ref: '#/components/schemas/Experience'}}
    Fault:
      type: object
      description: A condition that a node detects in itself.
      required: [kind, detail]
      properties: {kind: {type: string}, detail: {type: string}}
    History:
      type: object
      description: The recent samples of one term, oldest first.
      required: [term, samples]
      properties:
        term: {type: integer}
        samples: {type: array, items: {$ref: '#/components/schemas/Sample'}}
    Holder:
      type: object
      description: A parent slot of a stream.
      required: [slot, node, token]
      properties: {slot: {type: string}, node: {type: string}, token: {type: integer}}
    Incident:
      type: object
      description: An active or ended problem, with what its node carried at its start.
      required: [kind, severity, summary, effect, runbook, viewer_count, stream_count]
      properties:
        kind: {type: string}
        severity: {type: string, enum: [warning, critical]}
        node: {type: string}
        summary: {type: string}
        effect: {type: string}
        size: {type: number}
        runbook: {type: string}
        since: {type: string, format: date-time}
        until: {type: string, format: date-time}
        viewer_count: {type: integer}
        stream_count: {type: integer}
        streams: {type: array, items: {$ref: '#/components/schemas/TouchedStream'}}
    Ingest:
      type: object
      description: A stream's input, as its gateway measures it.
      required: [gateway, ack_backlog]
      properties:
        gateway: {type: string}
        queue_reason: {type: string}
        bitrate: {type: integer, description: In bit/s}
        frame_rate: {type: number}
        keyframe_interval_s: {type: number}
        silence_s: {type: number}
        ack_backlog: {type: integer}
        slow_speed: {type: number}
    LateViewers:
      type: object
      description: The late viewers of a region's relays, by cause.
      required: [region, viewer_count, paths, relay, tree, seller]
      properties:
        region: {type: string}
        viewer_count: {type: integer}
        paths: {type: integer}
        relay: {type: integer}
        tree: {type: integer}
        seller: {type: integer}
    Node:
      type: object
      description: A relay, an origin or a cloud instance.
      required: [id, tier, shard, incarnation, state, live, slot_count]
      properties:
        id: {type: string}
        tier: {type: string, enum: [central, cloud, edge, origin]}
        region: {type: string}
        hall: {type: string}
        shard: {type: integer}
        address: {type: string}
        public_url: {type: string}
        incarnation: {type: integer}
        state: {type: string, enum: [ordered, active, draining, sealed, barred]}
        automatic_drain: {type: boolean}
        live: {type: boolean}
        slot_count: {type: integer}
        last_report: {$ref: '#/components/schemas/Report'}
    Policy:
      type: object
      description: The settings that apply to every relay.
      properties:
        playback: {type: string, enum: [public, token]}
        cdn_url: {type: string, description: Empty for no CDN}
        reserve: {type: string, enum: [relay, domain]}
    Problem:
      type: object
      description: An active failure. Its kind is stable.
      required: [kind, severity, summary, effect, runbook]
      properties:
        kind: {type: string}
        severity: {type: string, enum: [warning, critical]}
        node: {type: string}
        summary: {type: string}
        effect: {type: string}
        size: {type: number}
        runbook: {type: string}
        since: {type: string, format: date-time}
    Recordings:
      type: object
      description: A stream's exceptions to retention.
      required: [stream, clips, kept_shows, deleted_shows]
      properties:
        stream: {type: string}
        clips: {type: array, items: {$ref: '#/components/schemas/Clip'}}
        kept_shows: {type: array, items: {type: integer}}
        deleted_shows: {type: array, items: {type: integer}}
    Replica:
      type: object
      description: A directory replica's account of itself.
      required: [id, address, phase, term]
      properties:
        id: {type: string}
        address: {type: string}
        admin_url: {type: string}
        hall: {type: string}
        phase: {type: string}
        term: {type: integer}
        leader_address: {type: string}
        time: {type: string, format: date-time}
        faults: {type: array, items: {$ref: '#/components/schemas/Fault'}}
        clock_offset_s: {type: number}
        state_version: {type: integer}
        caller_count: {type: integer}
    Report:
      type: object
      description: A node's latest heartbeat.
      required: [age_s, viewer_count, broadcaster_count, encoder_count, subscription_count, limit, reserved, queued,
        delivery_delay_s, ack_backlog]
      properties:
        age_s: {type: number}
        viewer_count: {type: integer}
        broadcaster_count: {type: integer}
        encoder_count: {type: integer}
        unmovable_viewer_count: {type: integer}
        subscription_count: {type: integer}
        limit: {type: number}
        reserved: {type: number}
        queued: {type: number}
        delivery_delay_s: {type: number}
        ack_backlog: {type: integer}
        repairing: {type: boolean}
        disk_free_bytes: {type: integer}
        faults: {type: array, items: {$ref: '#/components/schemas/Fault'}}
        clock_offset_s: {type: number}
    RequestID:
      type: object
      description: Makes the attempts of one change take effect at most once.
      required: [id]
      properties: {id: {type: string}}
    Sale:
      type: object
      description: An entry of the calendar, for which capacity is ordered.
      required: [stream, opens, ends, expected_viewers]
      properties:
        id: {type: string, description: Defaults to the stream and the opening time}
        stream: {type: string}
        opens: {type: string, format: date-time}
        ends: {type: string, format: date-time}
        expected_viewers: {type: integer}
        bitrates:
          type: array
          items: {type: integer}
          description: Peak bit/s of each rendition
        digest: {type: string, description: 'In a request, the digest of the sale to replace'}
        warning: {type: string}
    Sample:
      type: object
      description: One second of the history.
      required: [index, time, demand, stream_count, tiers]
      properties:
        index: {type: integer}
        time: {type: string, format: date-time}
        demand: {type: number}
        stream_count: {type: integer}
        tiers: {type: object, additionalProperties: {$ref: '#/components/schemas/Tier'}}
    ShardAddition:
      type: object
      description: A shard that was added to a running cluster.
      required: [first_epoch, groups]
      properties:
        first_epoch: {type: integer}
        groups: {type: array, items: {type: integer}}
    ShardGrowth:
      type: object
      description: The number of shards to reach.
      required: [target_count]
      properties: {target_count: {type: integer}}
    Shards:
      type: object
      description: The shard table.
      required: [count, target_count]
      properties:
        count: {type: integer}
        additions: {type: array, items: {$ref: '#/components/schemas/ShardAddition'}}
        target_count: {type: integer}
    SiteLink:
      type: object
      description: The budget of the site's link.
      required: [estimate, is_lower_bound, queue_share, copies, viewers, newcomer_free, resume_free, waiting_viewer_count]
      properties:
        estimate: {type: number}
        is_lower_bound: {type: boolean}
        queue_share: {type: number}
        copies: {type: number}
        viewers: {type: number}
        newcomer_free: {type: number}
        resume_free: {type: number}
        blocked: {type: string}
        waiting_viewer_count: {type: integer}
    Status:
      type: object
      description: The summary of the cluster.
      required: [health, problems, cluster_id, leader, term, revision, shard_count, ready, tiers, stream_count,
        queued_stream_count, stalled_viewer_count, cdn_viewer_count, replicas, demand]
      properties:
        health: {type: string, enum: [ok, warning, critical]}
        problems: {type: array, items: {$ref: '#/components/schemas/Problem'}}
        recent_incidents: {type: array, items: {$ref: '#/components/schemas/Incident'}}
        partial: {type: boolean, description: A new leader lacks some nodes' reports}
        cluster_id: {type: string}
        leader: {type: string}
        term: {type: integer}
        revision: {type: integer}
        shard_count: {type: integer}
        ready: {type: boolean}
        not_ready_reason: {type: string}
        tiers:
          type: object
          additionalProperties: {$ref: '#/components/schemas/Tier'}
          description: Has central, cloud, edge and origin
        stream_count: {type: integer}
        queued_stream_count: {type: integer}
        stalled_viewer_count: {type: integer}
        late_viewers: {type: array, items: {$ref: '#/components/schemas/LateViewers'}}
        cdn_viewer_count: {type: integer}
        replicas: {type: array, items: {$ref: '#/components/schemas/Replica'}}
        demand: {type: number}
        site_link: {$ref: '#/components/schemas/SiteLink'}
        autoscaler: {$ref: '#/components/schemas/AutoscalerStatus'}
    Stream:
      type: object
      description: The latest broadcast of a stream. A list omits ingest, incidents and events.
      required: [name, epoch, state, open, group, shard, holders, viewer_count]
      properties:
        name: {type: string}
        epoch: {type: integer}
        state: {type: string, enum: [live, interrupted, no_origin, queued, ended]}
        open: {type: boolean, description: 'The show is on air, although it may be interrupted'}
        interrupted: {type: boolean}
        revoked_at: {type: string, format: date-time}
        group: {type: integer}
        shard: {type: integer}
        holders: {type: array, items: {$ref: '#/components/schemas/Holder'}}
        viewer_count: {type: integer, description: Up to about 4 s old}
        incidents: {type: array, items: {$ref: '#/components/schemas/Incident'}}
        ingest: {$ref: '#/components/schemas/Ingest'}
        events: {type: array, items: {$ref: '#/components/schemas/Event'}}
    StreamPage:
      type: object
      description: One page of streams. next is the parameter after of the following page.
      required: [match_count, streams]
      properties:
        match_count: {type: integer}
        streams: {type: array, items: {$ref: '#/components/schemas/Stream'}}
        next: {type: string}
    StreamRelay:
      type: object
      description: One relay's share of a stream.
      required: [node, tier, viewer_count, parent_rate]
      properties:
        node: {type: string}
        tier: {type: string}
        region: {type: string}
        viewer_count: {type: integer}
        parent_rate: {type: number}
    Tier:
      type: object
      description: The sums of one tier.
      required: [node_count, live_count, booting_count, draining_count, sealed_count, viewer_count, broadcaster_count,
        encoder_count, queued_viewer_count, queued_broadcaster_count, limit, reserved, queued, ack_backlog]
      properties:
        node_count: {type: integer}
        live_count: {type: integer}
        booting_count: {type: integer}
        draining_count: {type: integer}
        sealed_count: {type: integer}
        viewer_count: {type: integer}
        broadcaster_count: {type: integer}
        encoder_count: {type: integer}
        queued_viewer_count: {type: integer}
        queued_broadcaster_count: {type: integer}
        limit: {type: number}
        reserved: {type: number}
        queued: {type: number}
        ack_backlog: {type: integer}
        delivery_delay_s: {type: number}
    TouchedStream:
      type: object
      description: What the node of an incident did for one stream.
      required: [name, duties]
      properties:
        name: {type: string}
        duties: {type: array, items: {type: string}}
        viewer_count: {type: integer}
    Trust:
      type: object
      description: Which credentials the cluster refuses or still accepts.
      required: [revoked, accepts_shared_certificates, accepts_shared_stream_keys]
      properties:
        revoked: {type: array, items: {type: string}}
        accepts_shared_certificates: {type: boolean}
        accepts_shared_stream_keys: {type: boolean}
        shared_certificate_users: {type: array, items: {type: string}}
    WebhookBatch:
      type: object
      description: Events in order. A retry can repeat one; its id detects that.
      required: [version, events]
      properties:
        version: {type: integer}
        events: {type: array, items: {$ref: '#/components/schemas/WebhookEvent'}}
    WebhookEvent:
      type: object
      description: A change of a show.
      required: [id, type, reason, stream, show, epoch, time]
      properties:
        id: {type: string}
        type:
          type: string
          enum: [stream.started, stream.unhealthy, stream.recovered, stream.ended, recording.updated]
        reason: {type: string}
        stream: {type: string}
        show: {type: integer, description: Rises within its stream}
        epoch: {type: integer}
        time: {type: string, format: date-time}
        missing_segments: {type: integer}
    Withdrawal:
      type: object
      description: Credentials that the cluster must refuse from now on.
      properties:
        node: {type: string}
        shared_certificates: {type: boolean}
        shared_stream_keys: {type: boolean}
        force: {type: boolean}
