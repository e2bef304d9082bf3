openapi: 3.1.0
info:
  title: Vokalo relay API
  version: '1'
  description: Every relay serves it on its public port, to any origin; cloud relays take no encoders. An operation's
    x-scopes lists the kinds of token that it takes, as in `vokalo token KIND`. A token must be for the stream,
    and a play token is needed only while the cluster's policy says so. Later releases add fields.
servers: [{url: 'https://live.example.com'}]
security: []
paths:
  /v1/entries:
    get:
      operationId: listEntries
      summary: List entry relays by region
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Entries'}}}
        '503': {$ref: '#/components/responses/Refusal'}
  /v1/health:
    get:
      operationId: getHealth
      summary: Say whether the relay takes clients
      responses:
        '200':
          description: It does, although it may be full
          content:
            application/json:
              schema:
                type: object
                required: [status]
                properties: {status: {type: string, enum: [ok]}}
        '503': {$ref: '#/components/responses/Refusal'}
  /v1/rtmp-servers:
    get:
      operationId: listRtmpServers
      summary: Tell a draining relay where its encoders can reconnect
      responses:
        '200':
          description: Success
          content:
            application/json:
              schema:
                type: object
                properties: {rtmp: {type: string}, rtmps: {type: string}}
        '503': {$ref: '#/components/responses/Refusal'}
  /v1/streams/{stream}/live:
    parameters: [{$ref: '#/components/parameters/stream'}]
    get:
      operationId: watchStream
      summary: Join or resume by the viewer protocol
      description: See docs/reference/viewer-protocol.md.
      x-scopes: [play]
      security: [{query: []}, {}]
      parameters:
        - {$ref: '#/components/parameters/renditionName'}
        - {$ref: '#/components/parameters/lower'}
        - {$ref: '#/components/parameters/ticket'}
        - name: after
          in: query
          schema: {type: string, pattern: '^[0-9]+$'}
          description: The last sequence received
        - {name: parts, in: query, schema: {type: string, enum: ['0', '1']}}
        - {name: part, in: query, schema: {type: integer}}
        - {name: checksum, in: query, schema: {type: integer}}
        - {name: current, in: query, schema: {type: integer}}
        - {$ref: '#/components/parameters/handoff'}
        - {name: cdn, in: query, schema: {type: string, enum: ['1', return]}}
        - {$ref: '#/components/parameters/pin'}
        - {$ref: '#/components/parameters/hops'}
        - name: displaced
          in: query
          schema: {type: string, enum: ['0', '1']}
          description: Set by relays
      responses:
        '200':
          description: Records, until the connection closes
          content: {application/vnd.vokalo.live: {}}
        '307': {$ref: '#/components/responses/Redirect'}
        4XX: {$ref: '#/components/responses/Refusal'}
        '503': {$ref: '#/components/responses/Refusal'}
    head:
      operationId: checkWatchToken
      summary: Check the token, and admit nobody
      x-scopes: [play]
      security: [{bearer: []}, {query: []}, {}]
      responses:
        '200': {description: The token is accepted}
        4XX: {$ref: '#/components/responses/Refusal'}
        '503': {$ref: '#/components/responses/Refusal'}
  /v1/streams/{stream}/index.m3u8:
    parameters: [{$ref: '#/components/parameters/stream'}]
    get:
      operationId: joinByHls
      summary: Admit one HLS viewer
      description: See docs/reference/hls.md.
      x-scopes: [play]
      security: [{bearer: []}, {query: []}, {}]
      parameters:
        - {name: inline, in: query, schema: {type: string, enum: ['0', '1']}}
        - {$ref: '#/components/parameters/renditionName'}
        - {$ref: '#/components/parameters/lower'}
        - {name: latency, in: query, schema: {type: string, enum: [low]}}
        - {name: player, in: query, schema: {type: string, enum: [basic]}}
        - {$ref: '#/components/parameters/ticket'}
        - {name: steering, in: query, schema: {type: string, enum: ['0', '1']}}
        - {$ref: '#/components/parameters/pin'}
        - {$ref: '#/components/parameters/hops'}
      responses:
        '200':
          description: The session's multivariant playlist; with inline=1 it may include the first media
          content: {application/vnd.apple.mpegurl: {}, application/vnd.vokalo.inline: {}}
        '307': {$ref: '#/components/responses/Redirect'}
        4XX: {$ref: '#/components/responses/Refusal'}
        '503': {$ref: '#/components/responses/Refusal'}
    head:
      operationId: checkHlsToken
      summary: Check the token, and admit nobody
      x-scopes: [play]
      security: [{bearer: []}, {query: []}, {}]
      responses:
        '200': {description: The token is accepted}
        4XX: {$ref: '#/components/responses/Refusal'}
        '503': {$ref: '#/components/responses/Refusal'}
  /v1/streams/{stream}/hls/{session}/index.m3u8:
    parameters: [{$ref: '#/components/parameters/stream'}, {$ref: '#/components/parameters/session'}]
    get:
      operationId: getSessionPlaylist
      summary: Get a session's multivariant playlist again
      parameters:
        - {$ref: '#/components/parameters/renditionName'}
        - {$ref: '#/components/parameters/cmcd'}
      responses:
        '200': {description: Success, content: {application/vnd.apple.mpegurl: {}}}
        '307': {$ref: '#/components/responses/Redirect'}
        4XX: {$ref: '#/components/responses/Refusal'}
        '503': {$ref: '#/components/responses/Refusal'}
  /v1/streams/{stream}/hls/{session}/steering.json:
    parameters: [{$ref: '#/components/parameters/stream'}, {$ref: '#/components/parameters/session'}]
    get:
      operationId: getSessionSteering
      summary: Get a session's content steering manifest
      parameters:
        - {name: _HLS_pathway, in: query, schema: {type: string}}
        - {$ref: '#/components/parameters/cmcd'}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/SteeringManifest'}}}
        4XX: {$ref: '#/components/responses/Refusal'}
        '503': {$ref: '#/components/responses/Refusal'}
  /v1/streams/{stream}/hls/{session}/{rendition}/live.m3u8:
    parameters:
      - {$ref: '#/components/parameters/stream'}
      - {$ref: '#/components/parameters/session'}
      - {$ref: '#/components/parameters/rendition'}
    get:
      operationId: getSessionMediaPlaylist
      summary: Get a media playlist, with blocking reload
      parameters:
        - {name: _HLS_msn, in: query, schema: {type: integer}}
        - {name: _HLS_part, in: query, schema: {type: integer}}
        - {name: start, in: query, schema: {type: string, enum: [any]}}
        - {$ref: '#/components/parameters/cmcd'}
      responses:
        '200': {description: Success, content: {application/vnd.apple.mpegurl: {}}}
        '307': {$ref: '#/components/responses/Redirect'}
        4XX: {$ref: '#/components/responses/Refusal'}
        '503': {$ref: '#/components/responses/Refusal'}
  /v1/streams/{stream}/hls/{session}/{rendition}/{name}:
    parameters:
      - {$ref: '#/components/parameters/stream'}
      - {$ref: '#/components/parameters/session'}
      - {$ref: '#/components/parameters/rendition'}
      - {$ref: '#/components/parameters/name'}
    get:
      operationId: getSessionMedia
      summary: Get media that a playlist lists
      parameters: [{$ref: '#/components/parameters/cmcd'}]
      responses:
        '200': {description: Success, content: {video/mp4: {}}}
        '307': {$ref: '#/components/responses/Redirect'}
        4XX: {$ref: '#/components/responses/Refusal'}
        '503': {$ref: '#/components/responses/Refusal'}
  /v1/streams/{stream}/cdn/{cdnTicket}/live.json:
    parameters: [{$ref: '#/components/parameters/stream'}, {$ref: '#/components/parameters/cdnTicket'}]
    get:
      operationId: getCdnListing
      summary: List recent segments for native players at a CDN
      description: See docs/internals/cdn.md.
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/CdnListing'}}}
        4XX: {$ref: '#/components/responses/Refusal'}
        '503': {$ref: '#/components/responses/Refusal'}
  /v1/streams/{stream}/cdn/{cdnTicket}/steering-{cohort}.json:
    parameters:
      - {$ref: '#/components/parameters/stream'}
      - {$ref: '#/components/parameters/cdnTicket'}
      - {$ref: '#/components/parameters/cohort'}
    get:
      operationId: getCdnSteering
      summary: Get the steering manifest of a cohort at a CDN
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/SteeringManifest'}}}
        4XX: {$ref: '#/components/responses/Refusal'}
        '503': {$ref: '#/components/responses/Refusal'}
  /v1/streams/{stream}/cdn/{cdnTicket}/challenge-{nonce}:
    parameters:
      - {$ref: '#/components/parameters/stream'}
      - {$ref: '#/components/parameters/cdnTicket'}
      - {$ref: '#/components/parameters/nonce'}
    get:
      operationId: answerCdnChallenge
      summary: Show a relay its own request's address at the CDN
      description: It has no content, and always answers 503.
      responses: {'503': {$ref: '#/components/responses/Refusal'}}
  /v1/streams/{stream}/cdn/{cdnTicket}/{rendition}/live-{anchor}.m3u8:
    parameters:
      - {$ref: '#/components/parameters/stream'}
      - {$ref: '#/components/parameters/cdnTicket'}
      - {$ref: '#/components/parameters/rendition'}
      - {$ref: '#/components/parameters/anchor'}
    get:
      operationId: getCdnPlaylist
      summary: Get a media playlist for a CDN
      responses:
        '200': {description: Success, content: {application/vnd.apple.mpegurl: {}}}
        '307': {$ref: '#/components/responses/Redirect'}
        4XX: {$ref: '#/components/responses/Refusal'}
        '503': {$ref: '#/components/responses/Refusal'}
  /v1/streams/{stream}/cdn/{cdnTicket}/{rendition}/probe.json:
    parameters:
      - {$ref: '#/components/parameters/stream'}
      - {$ref: '#/components/parameters/cdnTicket'}
      - {$ref: '#/components/parameters/rendition'}
    get:
      operationId: probeCdn
      summary: Let a draining relay see whether the CDN has another source
      responses:
        '200': {description: Success, content: {application/json: {schema: {type: object}}}}
        '307': {$ref: '#/components/responses/Redirect'}
        4XX: {$ref: '#/components/responses/Refusal'}
        '503': {$ref: '#/components/responses/Refusal'}
  /v1/streams/{stream}/cdn/{cdnTicket}/{rendition}/{name}:
    parameters:
      - {$ref: '#/components/parameters/stream'}
      - {$ref: '#/components/parameters/cdnTicket'}
      - {$ref: '#/components/parameters/rendition'}
      - {$ref: '#/components/parameters/name'}
    get:
      operationId: getCdnMedia
      summary: Get media for a CDN
      responses:
        '200': {description: Success, content: {video/mp4: {}}}
        '307': {$ref: '#/components/responses/Redirect'}
        4XX: {$ref: '#/components/responses/Refusal'}
        '503': {$ref: '#/components/responses/Refusal'}
  /v1/streams/{stream}/thumbnail.jpg:
    parameters: [{$ref: '#/components/parameters/stream'}]
    get:
      operationId: getThumbnail
      summary: Get a picture that is at most 10 s old
      description: See docs/guides/thumbnails.md.
      x-scopes: [play]
      security: [{bearer: []}, {query: []}, {}]
      parameters: [{$ref: '#/components/parameters/size'}]
      responses:
        '200':
          description: Success
          headers:
            ETag: {description: For If-None-Match, required: true, schema: {type: string}}
            Vokalo-Capture-Time:
              description: RFC 3339, by the broadcaster's clock
              required: true
              schema: {type: string}
          content: {image/jpeg: {}}
        '206': {description: The requested range, content: {image/jpeg: {}}}
        '304': {description: The picture is unchanged}
        4XX: {$ref: '#/components/responses/Refusal'}
        '503': {$ref: '#/components/responses/Refusal'}
  /v1/streams/{stream}/preview.mp4:
    parameters: [{$ref: '#/components/parameters/stream'}]
    get:
      operationId: getPreview
      summary: Get the latest keyframe of the lowest rendition
      x-scopes: [play]
      security: [{bearer: []}, {query: []}, {}]
      responses:
        '200':
          description: Success
          headers:
            ETag: {description: For If-None-Match, required: true, schema: {type: string}}
            Vokalo-Capture-Time:
              description: RFC 3339, by the broadcaster's clock
              required: true
              schema: {type: string}
          content: {video/mp4: {}}
        '206': {description: The requested range, content: {video/mp4: {}}}
        '304': {description: The picture is unchanged}
        4XX: {$ref: '#/components/responses/Refusal'}
        '503': {$ref: '#/components/responses/Refusal'}
  /v1/streams/{stream}/reports:
    parameters: [{$ref: '#/components/parameters/stream'}]
    post:
      operationId: sendReport
      summary: Report what a viewer has experienced since its last report
      description: See docs/guides/experience.md.
      parameters:
        - name: session
          in: query
          required: true
          schema: {type: string, minLength: 1, maxLength: 64}
          description: A random ID of the playback
        - name: first_frame_ms
          in: query
          schema: {type: integer, minimum: 0, maximum: 21600000}
        - name: watched_ms
          in: query
          schema: {type: integer, minimum: 0, maximum: 300000}
          description: Includes stalled_ms
        - name: stalled_ms
          in: query
          schema: {type: integer, minimum: 0, maximum: 300000}
        - name: stall_count
          in: query
          schema: {type: integer, minimum: 0, maximum: 1000}
        - name: bitrate
          in: query
          schema: {type: integer, minimum: 0, maximum: 1000000000}
          description: Of the rendition, in bit/s
        - name: delay_ms
          in: query
          schema: {type: integer, minimum: 0, maximum: 21600000}
          description: From capture to the screen
      responses:
        '204': {description: 'Taken, or dropped by a limit'}
        4XX: {$ref: '#/components/responses/Refusal'}
        '503': {$ref: '#/components/responses/Refusal'}
  /v1/streams/{stream}/broadcasts:
    parameters: [{$ref: '#/components/parameters/stream'}]
    get:
      operationId: listBroadcasts
      summary: List the newest 100 stored epochs
      description: See docs/reference/replay.md.
      x-scopes: [replay]
      security: [{bearer: []}, {query: []}]
      parameters: [{name: highest_epoch, in: query, schema: {type: integer}}]
      responses:
        '200':
          description: Success
          content:
            application/json:
              schema:
                type: object
                required: [broadcasts]
                properties:
                  broadcasts: {type: array, items: {$ref: '#/components/schemas/StoredBroadcast'}}
        4XX: {$ref: '#/components/responses/Refusal'}
        '503': {$ref: '#/components/responses/Refusal'}
  /v1/streams/{stream}/broadcasts/{selection}/renditions.m3u8:
    parameters: [{$ref: '#/components/parameters/stream'}, {$ref: '#/components/parameters/selection'}]
    get:
      operationId: getRecordingRenditions
      summary: Get a multivariant playlist
      x-scopes: [replay, clip]
      security: [{bearer: []}, {query: []}]
      parameters:
        - {$ref: '#/components/parameters/renditionName'}
        - {$ref: '#/components/parameters/first'}
        - {$ref: '#/components/parameters/last'}
        - {$ref: '#/components/parameters/start'}
        - {$ref: '#/components/parameters/end'}
      responses:
        '200': {description: Success, content: {application/vnd.apple.mpegurl: {}}}
        4XX: {$ref: '#/components/responses/Refusal'}
        '503': {$ref: '#/components/responses/Refusal'}
  /v1/streams/{stream}/broadcasts/{selection}/index.m3u8:
    parameters: [{$ref: '#/components/parameters/stream'}, {$ref: '#/components/parameters/selection'}]
    get:
      operationId: getRecordingPlaylist
      summary: Get the VOD playlist of one rendition
      x-scopes: [replay, clip]
      security: [{bearer: []}, {query: []}]
      parameters:
        - {$ref: '#/components/parameters/renditionName'}
        - {$ref: '#/components/parameters/first'}
        - {$ref: '#/components/parameters/last'}
        - {$ref: '#/components/parameters/start'}
        - {$ref: '#/components/parameters/end'}
      responses:
        '200': {description: Success, content: {application/vnd.apple.mpegurl: {}}}
        '307': {$ref: '#/components/responses/Redirect'}
        4XX: {$ref: '#/components/responses/Refusal'}
        '503': {$ref: '#/components/responses/Refusal'}
  /v1/streams/{stream}/broadcasts/{selection}/rewind.m3u8:
    parameters: [{$ref: '#/components/parameters/stream'}, {$ref: '#/components/parameters/selection'}]
    get:
      operationId: getRecordingRewind
      summary: Get the multivariant playlist of a show on air
      x-scopes: [replay, clip]
      security: [{bearer: []}, {query: []}]
      parameters:
        - {$ref: '#/components/parameters/renditionName'}
        - {$ref: '#/components/parameters/first'}
        - {$ref: '#/components/parameters/last'}
        - {$ref: '#/components/parameters/start'}
        - {$ref: '#/components/parameters/end'}
      responses:
        '200': {description: Success, content: {application/vnd.apple.mpegurl: {}}}
        4XX: {$ref: '#/components/responses/Refusal'}
        '503': {$ref: '#/components/responses/Refusal'}
  /v1/streams/{stream}/broadcasts/{selection}/event.m3u8:
    parameters: [{$ref: '#/components/parameters/stream'}, {$ref: '#/components/parameters/selection'}]
    get:
      operationId: getRecordingEvent
      summary: Get one rendition of a show on air, from its start
      x-scopes: [replay, clip]
      security: [{bearer: []}, {query: []}]
      parameters:
        - {$ref: '#/components/parameters/renditionName'}
        - {$ref: '#/components/parameters/first'}
        - {$ref: '#/components/parameters/last'}
        - {$ref: '#/components/parameters/start'}
        - {$ref: '#/components/parameters/end'}
      responses:
        '307': {$ref: '#/components/responses/Redirect'}
        4XX: {$ref: '#/components/responses/Refusal'}
        '503': {$ref: '#/components/responses/Refusal'}
  /v1/streams/{stream}/broadcasts/{selection}/video.mp4:
    parameters: [{$ref: '#/components/parameters/stream'}, {$ref: '#/components/parameters/selection'}]
    get:
      operationId: getRecordingFile
      summary: Download one fragmented MP4 file
      x-scopes: [replay, clip]
      security: [{bearer: []}, {query: []}]
      parameters:
        - {$ref: '#/components/parameters/renditionName'}
        - {$ref: '#/components/parameters/first'}
        - {$ref: '#/components/parameters/last'}
        - {$ref: '#/components/parameters/start'}
        - {$ref: '#/components/parameters/end'}
        - name: file
          in: query
          schema: {type: integer}
          description: Which of several files, from 0
      responses:
        '200':
          description: Success
          headers:
            Vokalo-File-Count:
              description: How many files the selection needs
              required: true
              schema: {type: string}
            Vokalo-Show:
              description: The show's ID, unless the selection is a clip or an epoch
              schema: {type: string}
          content: {video/mp4: {}}
        '206': {description: The requested range, content: {video/mp4: {}}}
        4XX: {$ref: '#/components/responses/Refusal'}
        '503': {$ref: '#/components/responses/Refusal'}
  /v1/streams/{stream}/broadcasts/{selection}/cues.json:
    parameters: [{$ref: '#/components/parameters/stream'}, {$ref: '#/components/parameters/selection'}]
    get:
      operationId: getRecordingCues
      summary: List the cues
      x-scopes: [replay, clip]
      security: [{bearer: []}, {query: []}]
      parameters:
        - {$ref: '#/components/parameters/renditionName'}
        - {$ref: '#/components/parameters/first'}
        - {$ref: '#/components/parameters/last'}
        - {$ref: '#/components/parameters/start'}
        - {$ref: '#/components/parameters/end'}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Cues'}}}
        4XX: {$ref: '#/components/responses/Refusal'}
        '503': {$ref: '#/components/responses/Refusal'}
  /v1/streams/{stream}/broadcasts/{selection}/thumbnail.jpg:
    parameters: [{$ref: '#/components/parameters/stream'}, {$ref: '#/components/parameters/selection'}]
    get:
      operationId: getRecordingThumbnail
      summary: Get the picture at a time
      x-scopes: [replay, clip]
      security: [{bearer: []}, {query: []}]
      parameters: [{$ref: '#/components/parameters/time'}, {$ref: '#/components/parameters/size'}]
      responses:
        '200':
          description: Success
          headers:
            ETag: {description: For If-None-Match, required: true, schema: {type: string}}
            Vokalo-Capture-Time:
              description: RFC 3339, by the broadcaster's clock
              required: true
              schema: {type: string}
          content: {image/jpeg: {}}
        '206': {description: The requested range, content: {image/jpeg: {}}}
        '304': {description: The picture is unchanged}
        4XX: {$ref: '#/components/responses/Refusal'}
        '503': {$ref: '#/components/responses/Refusal'}
  /v1/streams/{stream}/broadcasts/{selection}/preview.mp4:
    parameters: [{$ref: '#/components/parameters/stream'}, {$ref: '#/components/parameters/selection'}]
    get:
      operationId: getRecordingPreview
      summary: Get the keyframe at a time
      x-scopes: [replay, clip]
      security: [{bearer: []}, {query: []}]
      parameters: [{$ref: '#/components/parameters/time'}]
      responses:
        '200':
          description: Success
          headers:
            ETag: {description: For If-None-Match, required: true, schema: {type: string}}
            Vokalo-Capture-Time:
              description: RFC 3339, by the broadcaster's clock
              required: true
              schema: {type: string}
          content: {video/mp4: {}}
        '206': {description: The requested range, content: {video/mp4: {}}}
        '304': {description: The picture is unchanged}
        4XX: {$ref: '#/components/responses/Refusal'}
        '503': {$ref: '#/components/responses/Refusal'}
  /v1/streams/{stream}/broadcasts/{selection}/{rendition}/{name}:
    parameters:
      - {$ref: '#/components/parameters/stream'}
      - {$ref: '#/components/parameters/selection'}
      - {$ref: '#/components/parameters/rendition'}
      - {$ref: '#/components/parameters/name'}
    get:
      operationId: getRecordingMedia
      summary: Get media that a playlist lists
      x-scopes: [replay, clip]
      security: [{bearer: []}, {query: []}]
      responses:
        '200': {description: Success, content: {video/mp4: {}}}
        '206': {description: The requested range, content: {video/mp4: {}}}
        4XX: {$ref: '#/components/responses/Refusal'}
        '503': {$ref: '#/components/responses/Refusal'}
  /v1/streams/{stream}/recordings/{token}/{selection}/renditions.m3u8:
    parameters:
      - {$ref: '#/components/parameters/stream'}
      - {$ref: '#/components/parameters/token'}
      - {$ref: '#/components/parameters/selection'}
    get:
      operationId: getSharedRenditions
      summary: Get a multivariant playlist, with the token in the path
      x-scopes: [replay, clip]
      security: []
      parameters:
        - {$ref: '#/components/parameters/renditionName'}
        - {$ref: '#/components/parameters/first'}
        - {$ref: '#/components/parameters/last'}
        - {$ref: '#/components/parameters/start'}
        - {$ref: '#/components/parameters/end'}
      responses:
        '200': {description: Success, content: {application/vnd.apple.mpegurl: {}}}
        4XX: {$ref: '#/components/responses/Refusal'}
        '503': {$ref: '#/components/responses/Refusal'}
  /v1/streams/{stream}/recordings/{token}/{selection}/index.m3u8:
    parameters:
      - {$ref: '#/components/parameters/stream'}
      - {$ref: '#/components/parameters/token'}
      - {$ref: '#/components/parameters/selection'}
    get:
      operationId: getSharedPlaylist
      summary: Get the VOD playlist of one rendition, with the token in the path
      x-scopes: [replay, clip]
      security: []
      parameters:
        - {$ref: '#/components/parameters/renditionName'}
        - {$ref: '#/components/parameters/first'}
        - {$ref: '#/components/parameters/last'}
        - {$ref: '#/components/parameters/start'}
        - {$ref: '#/components/parameters/end'}
      responses:
        '200': {description: Success, content: {application/vnd.apple.mpegurl: {}}}
        '307': {$ref: '#/components/responses/Redirect'}
        4XX: {$ref: '#/components/responses/Refusal'}
        '503': {$ref: '#/components/responses/Refusal'}
  /v1/streams/{stream}/recordings/{token}/{selection}/rewind.m3u8:
    parameters:
      - {$ref: '#/components/parameters/stream'}
      - {$ref: '#/components/parameters/token'}
      - {$ref: '#/components/parameters/selection'}
    get:
      operationId: getSharedRewind
      summary: Get the multivariant playlist of a show on air, with the token in the path
      x-scopes: [replay, clip]
      security: []
      parameters:
        - {$ref: '#/components/parameters/renditionName'}
        - {$ref: '#/components/parameters/first'}
        - {$ref: '#/components/parameters/last'}
        - {$ref: '#/components/parameters/start'}
        - {$ref: '#/components/parameters/end'}
      responses:
        '200': {description: Success, content: {application/vnd.apple.mpegurl: {}}}
        4XX: {$ref: '#/components/responses/Refusal'}
        '503': {$ref: '#/components/responses/Refusal'}
  /v1/streams/{stream}/recordings/{token}/{selection}/event.m3u8:
    parameters:
      - {$ref: '#/components/parameters/stream'}
      - {$ref: '#/components/parameters/token'}
      - {$ref: '#/components/parameters/selection'}
    get:
      operationId: getSharedEvent
      summary: Get one rendition of a show on air, from its start, with the token in the path
      x-scopes: [replay, clip]
      security: []
      parameters:
        - {$ref: '#/components/parameters/renditionName'}
        - {$ref: '#/components/parameters/first'}
        - {$ref: '#/components/parameters/last'}
        - {$ref: '#/components/parameters/start'}
        - {$ref: '#/components/parameters/end'}
      responses:
        '200': {description: Success, content: {application/vnd.apple.mpegurl: {}}}
        '307': {$ref: '#/components/responses/Redirect'}
        4XX: {$ref: '#/components/responses/Refusal'}
        '503': {$ref: '#/components/responses/Refusal'}
  /v1/streams/{stream}/recordings/{token}/{selection}/video.mp4:
    parameters:
      - {$ref: '#/components/parameters/stream'}
      - {$ref: '#/components/parameters/token'}
      - {$ref: '#/components/parameters/selection'}
    get:
      operationId: getSharedFile
      summary: Download one fragmented MP4 file, with the token in the path
      x-scopes: [replay, clip]
      security: []
      parameters:
        - {$ref: '#/components/parameters/renditionName'}
        - {$ref: '#/components/parameters/first'}
        - {$ref: '#/components/parameters/last'}
        - {$ref: '#/components/parameters/start'}
        - {$ref: '#/components/parameters/end'}
        - name: file
          in: query
          schema: {type: integer}
          description: Which of several files, from 0
      responses:
        '200':
          description: Success
          headers:
            Vokalo-File-Count:
              description: How many files the selection needs
              required: true
              schema: {type: string}
            Vokalo-Show:
              description: The show's ID, unless the selection is a clip or an epoch
              schema: {type: string}
          content: {video/mp4: {}}
        '206': {description: The requested range, content: {video/mp4: {}}}
        4XX: {$ref: '#/components/responses/Refusal'}
        '503': {$ref: '#/components/responses/Refusal'}
  /v1/streams/{stream}/recordings/{token}/{selection}/cues.json:
    parameters:
      - {$ref: '#/components/parameters/stream'}
      - {$ref: '#/components/parameters/token'}
      - {$ref: '#/components/parameters/selection'}
    get:
      operationId: getSharedCues
      summary: List the cues, with the token in the path
      x-scopes: [replay, clip]
      security: []
      parameters:
        - {$ref: '#/components/parameters/renditionName'}
        - {$ref: '#/components/parameters/first'}
        - {$ref: '#/components/parameters/last'}
        - {$ref: '#/components/parameters/start'}
        - {$ref: '#/components/parameters/end'}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Cues'}}}
        4XX: {$ref: '#/components/responses/Refusal'}
        '503': {$ref: '#/components/responses/Refusal'}
  /v1/streams/{stream}/recordings/{token}/{selection}/thumbnail.jpg:
    parameters:
      - {$ref: '#/components/parameters/stream'}
      - {$ref: '#/components/parameters/token'}
      - {$ref: '#/components/parameters/selection'}
    get:
      operationId: getSharedThumbnail
      summary: Get the picture at a time, with the token in the path
      x-scopes: [replay, clip]
      security: []
      parameters: [{$ref: '#/components/parameters/time'}, {$ref: '#/components/parameters/size'}]
      responses:
        '200':
          description: Success
          headers:
            ETag: {description: For If-None-Match, required: true, schema: {type: string}}
            Vokalo-Capture-Time:
              description: RFC 3339, by the broadcaster's clock
              required: true
              schema: {type: string}
          content: {image/jpeg: {}}
        '206': {description: The requested range, content: {image/jpeg: {}}}
        '304': {description: The picture is unchanged}
        4XX: {$ref: '#/components/responses/Refusal'}
        '503': {$ref: '#/components/responses/Refusal'}
  /v1/streams/{stream}/recordings/{token}/{selection}/preview.mp4:
    parameters:
      - {$ref: '#/components/parameters/stream'}
      - {$ref: '#/components/parameters/token'}
      - {$ref: '#/components/parameters/selection'}
    get:
      operationId: getSharedPreview
      summary: Get the keyframe at a time, with the token in the path
      x-scopes: [replay, clip]
      security: []
      parameters: [{$ref: '#/components/parameters/time'}]
      responses:
        '200':
          description: Success
          headers:
            ETag: {description: For If-None-Match, required: true, schema: {type: string}}
            Vokalo-Capture-Time:
              description: RFC 3339, by the broadcaster's clock
              required: true
              schema: {type: string}
          content: {video/mp4: {}}
        '206': {description: The requested range, content: {video/mp4: {}}}
        '304': {description: The picture is unchanged}
        4XX: {$ref: '#/components/responses/Refusal'}
        '503': {$ref: '#/components/responses/Refusal'}
  /v1/streams/{stream}/recordings/{token}/{selection}/{rendition}/{name}:
    parameters:
      - {$ref: '#/components/parameters/stream'}
      - {$ref: '#/components/parameters/token'}
      - {$ref: '#/components/parameters/selection'}
      - {$ref: '#/components/parameters/rendition'}
      - {$ref: '#/components/parameters/name'}
    get:
      operationId: getSharedMedia
      summary: Get media that a playlist lists, with the token in the path
      x-scopes: [replay, clip]
      security: []
      responses:
        '200': {description: Success, content: {video/mp4: {}}}
        '206': {description: The requested range, content: {video/mp4: {}}}
        4XX: {$ref: '#/components/responses/Refusal'}
        '503': {$ref: '#/components/responses/Refusal'}
  /v1/streams/{stream}/ingest:
    parameters: [{$ref: '#/components/parameters/stream'}]
    post:
      operationId: getGrant
      summary: Get a grant for the ingest protocol
      description: See docs/reference/ingest-protocol.md.
      x-scopes: [publish]
      security: [{bearer: []}, {query: []}]
      parameters:
        - name: range
          in: query
          schema: {type: string, enum: ['0', '1']}
          description: Accept a range of epochs
        - {$ref: '#/components/parameters/ticket'}
        - {$ref: '#/components/parameters/pin'}
        - {$ref: '#/components/parameters/hops'}
        - {$ref: '#/components/parameters/handoff'}
        - {$ref: '#/components/parameters/lower'}
        - {name: full_bitrate, in: query, schema: {type: integer}}
        - {name: continues, in: query, schema: {type: integer}}
        - {name: withdraw, in: query, schema: {type: string, enum: ['0', '1']}}
        - {name: ended_age_ms, in: query, schema: {type: integer}}
        - {name: Vokalo-Previous-Grant, in: header, schema: {type: string}}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Grant'}}}
        '307': {$ref: '#/components/responses/Redirect'}
        4XX: {$ref: '#/components/responses/Refusal'}
        '503': {$ref: '#/components/responses/Refusal'}
    get:
      operationId: attachBroadcast
      summary: Attach a grant, and upgrade the HTTP/1.1 connection
      x-scopes: [publish]
      security: [{bearer: []}, {query: []}]
      parameters:
        - name: Upgrade
          in: header
          required: true
          schema: {type: string, enum: [vokalo-ingest/1]}
        - name: Vokalo-Grant
          in: header
          schema: {type: string}
          description: Absent in a backfill
        - name: Vokalo-Broadcast
          in: header
          required: true
          schema: {type: string}
          description: A Broadcast as JSON, without its epoch
        - {name: epoch, in: query, schema: {type: integer}}
        - {$ref: '#/components/parameters/ticket'}
        - {$ref: '#/components/parameters/pin'}
        - {$ref: '#/components/parameters/hops'}
        - {$ref: '#/components/parameters/handoff'}
        - {$ref: '#/components/parameters/lower'}
        - {name: full_bitrate, in: query, schema: {type: integer}}
        - {name: continues, in: query, schema: {type: integer}}
        - {name: withdraw, in: query, schema: {type: string, enum: ['0', '1']}}
        - {name: ended_age_ms, in: query, schema: {type: integer}}
      responses:
        '101': {description: Records follow in both directions}
        '307': {$ref: '#/components/responses/Redirect'}
        4XX: {$ref: '#/components/responses/Refusal'}
        '503': {$ref: '#/components/responses/Refusal'}
  /v1/streams/{stream}/fmp4:
    parameters: [{$ref: '#/components/parameters/stream'}]
    post:
      operationId: postVideo
      summary: Publish fragmented MP4
      description: See docs/reference/encoders.md.
      x-scopes: [publish]
      security: [{bearer: []}, {query: []}]
      parameters:
        - name: bitrate
          in: query
          schema: {type: string}
          description: The peak of each rendition, such as 700k,3M
        - {$ref: '#/components/parameters/lower'}
      requestBody: {required: true, content: {video/mp4: {}}}
      responses:
        '204': {description: Both halls store the whole input}
        4XX: {$ref: '#/components/responses/Refusal'}
        '503': {$ref: '#/components/responses/Refusal'}
    put:
      operationId: putVideo
      summary: Publish fragmented MP4
      description: See docs/reference/encoders.md.
      x-scopes: [publish]
      security: [{bearer: []}, {query: []}]
      parameters:
        - name: bitrate
          in: query
          schema: {type: string}
          description: The peak of each rendition, such as 700k,3M
        - {$ref: '#/components/parameters/lower'}
      requestBody: {required: true, content: {video/mp4: {}}}
      responses:
        '204': {description: Both halls store the whole input}
        4XX: {$ref: '#/components/responses/Refusal'}
        '503': {$ref: '#/components/responses/Refusal'}
  /v1/streams/{stream}/whip:
    parameters: [{$ref: '#/components/parameters/stream'}]
    post:
      operationId: publishByWhip
      summary: Publish by WHIP
      description: See docs/reference/encoders.md.
      x-scopes: [publish]
      security: [{bearer: []}, {query: []}]
      parameters:
        - name: bitrate
          in: query
          schema: {type: string}
          description: The peak of each rendition, such as 700k,3M
        - {$ref: '#/components/parameters/lower'}
        - {name: audio, in: query, schema: {type: string, enum: [opus]}}
        - name: Vokalo-Previous-Epoch
          in: header
          schema: {type: integer}
          description: In a reconnection, the last_epoch of the previous session
      requestBody: {required: true, content: {application/sdp: {}}}
      responses:
        '201':
          description: The answer
          headers:
            Location:
              description: The session's URL, which needs no token
              required: true
              schema: {type: string}
            ETag: {description: Names the ICE session, required: true, schema: {type: string}}
            Vokalo-Ingest-Relays:
              description: Other relays, separated by commas
              required: true
              schema: {type: string}
          content: {application/sdp: {}}
        4XX: {$ref: '#/components/responses/Refusal'}
        '503': {$ref: '#/components/responses/Refusal'}
    get:
      operationId: probeWhip
      summary: Learn other relays for WHIP
      responses:
        '204':
          description: Success
          headers:
            Vokalo-Ingest-Relays: {description: Separated by commas, required: true, schema: {type: string}}
  /v1/streams/{stream}/whip/{session}:
    parameters: [{$ref: '#/components/parameters/stream'}, {$ref: '#/components/parameters/session'}]
    get:
      operationId: getWhipStatus
      summary: Get the status of a WHIP session
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/WhipStatus'}}}
        4XX: {$ref: '#/components/responses/Refusal'}
        '503': {$ref: '#/components/responses/Refusal'}
    patch:
      operationId: updateWhipIce
      summary: Add ICE candidates, or restart ICE
      parameters: [{name: If-Match, in: header, schema: {type: string}}]
      requestBody: {required: true, content: {application/trickle-ice-sdpfrag: {}}}
      responses:
        '200':
          description: The answer to a restart
          content: {application/trickle-ice-sdpfrag: {}}
        '204': {description: The candidates are taken}
        4XX: {$ref: '#/components/responses/Refusal'}
        '503': {$ref: '#/components/responses/Refusal'}
    delete:
      operationId: endWhipSession
      summary: Stop a WHIP session
      responses:
        '200': {description: Success}
        4XX: {$ref: '#/components/responses/Refusal'}
        '503': {$ref: '#/components/responses/Refusal'}
  /watch/{stream}:
    parameters: [{$ref: '#/components/parameters/stream'}]
    get:
      operationId: getWatchPage
      summary: Get the page that plays a stream
      parameters:
        - {name: token, in: query, schema: {type: string}}
        - name: rewind
          in: query
          schema: {type: string}
          description: A replay token
        - {$ref: '#/components/parameters/renditionName'}
        - name: mode
          in: query
          schema: {type: string, enum: [smooth, realtime]}
      responses:
        '200': {description: Success, content: {text/html: {}}}
        '400': {description: The name is not valid, content: {text/plain: {}}}
  /broadcast/{stream}:
    parameters: [{$ref: '#/components/parameters/stream'}]
    get:
      operationId: getBroadcastPage
      summary: Get the page that goes live; its token is in the fragment
      responses:
        '200': {description: Success, content: {text/html: {}}}
        '400': {description: The name is not valid, content: {text/plain: {}}}
  /player/{name}:
    parameters: [{$ref: '#/components/parameters/name'}]
    get:
      operationId: getPlayerModule
      summary: Get a JavaScript module, such as player.js or broadcaster.js
      responses:
        '200': {description: Success, content: {text/javascript: {}}}
        '404': {description: There is no such module, content: {text/plain: {}}}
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
    session:
      name: session
      in: path
      required: true
      schema: {type: string}
      description: From a playlist or from Location
    cdnTicket:
      name: cdnTicket
      in: path
      required: true
      schema: {type: string}
      description: From a playlist, or from a refusal's cdn
    cohort: {name: cohort, in: path, required: true, schema: {type: integer}}
    nonce: {name: nonce, in: path, required: true, schema: {type: string}}
    anchor: {name: anchor, in: path, required: true, schema: {type: string}}
    rendition:
      name: rendition
      in: path
      required: true
      schema: {type: integer}
      description: An index
    name: {name: name, in: path, required: true, schema: {type: string}}
    token:
      name: token
      in: path
      required: true
      schema: {type: string}
      description: A replay or clip token
    selection:
      name: selection
      in: path
      required: true
      schema: {type: string}
      description: latest, show-ID, clip-ID or an epoch
    renditionName:
      name: rendition
      in: query
      schema: {type: string}
      description: 'A name. Default: the highest'
    lower:
      name: lower
      in: query
      schema: {type: string, enum: ['0', '1']}
      description: Accept a lower rendition
    ticket:
      name: ticket
      in: query
      schema: {type: string}
      description: The latest one
    handoff:
      name: handoff
      in: query
      schema: {type: string}
      description: The reason of the handoff
    pin:
      name: pin
      in: query
      schema: {type: string, enum: ['0', '1']}
      description: Do not redirect
    hops:
      name: hops
      in: query
      schema: {type: integer}
      description: Set by relays
    cmcd:
      name: CMCD
      in: query
      schema: {type: string}
      description: CTA-5004; its header fields are read too
    size:
      name: size
      in: query
      schema: {type: string, enum: [small, medium, large], default: medium}
      description: At most 320, 640 or 1280 pixels on the longer side
    time:
      name: time
      in: query
      schema: {type: string, format: date-time}
      description: 'Default: the selection''s start'
    first:
      name: first
      in: query
      schema: {type: integer}
      description: A segment's index
    last:
      name: last
      in: query
      schema: {type: integer}
      description: A segment's index
    start: {name: start, in: query, schema: {type: string, format: date-time}}
    end: {name: end, in: query, schema: {type: string, format: date-time}}
  responses:
    Redirect:
      description: Repeat the request at Location. Any body means nothing
      headers:
        Location:
          description: At another relay, or with the token in the path
          required: true
          schema: {type: string}
    Refusal:
      description: The code says what to do; see docs/reference/viewer-protocol.md
      headers:
        Retry-After: {description: 'Seconds, if a retry may succeed', schema: {type: string}}
      content: {application/json: {schema: {$ref: '#/components/schemas/Refusal'}}}
  schemas:
    Broadcast:
      type: object
      description: One epoch of a stream.
      required: [epoch, format, renditions]
      properties:
        epoch: {type: integer}
        format: {type: string}
        renditions: {type: array, items: {$ref: '#/components/schemas/Rendition'}}
        omitted:
          type: array
          items: {$ref: '#/components/schemas/Rendition'}
          description: Those that the seller does not send at present
    Rendition:
      type: object
      description: One encoding of a broadcast.
      required: [name, bitrate]
      properties:
        name: {type: string}
        bitrate: {type: integer, description: Peak bit/s}
        codecs: {type: string}
        width: {type: integer}
        height: {type: integer}
    CdnListing:
      type: object
      description: A show's recent segments.
      required: [state, return_share, broadcasts]
      properties:
        state: {type: string, enum: [live, host_reconnecting, ended]}
        return_share: {type: number}
        broadcasts:
          type: array
          items:
            type: object
            required: [broadcast, segments]
            properties:
              broadcast: {$ref: '#/components/schemas/Broadcast'}
              segments:
                type: array
                items:
                  type: object
                  required: [sequence, keyframe, capture_time_us, duration_us]
                  properties:
                    sequence: {type: string, pattern: '^[0-9]+$', description: Above 2^53}
                    keyframe: {type: boolean}
                    capture_time_us: {type: integer}
                    duration_us: {type: integer}
    Cues:
      type: object
      description: The cues of a recording.
      required: [start, end, ended, cues]
      properties:
        show: {type: integer}
        start: {type: string, format: date-time}
        end: {type: string, format: date-time}
        ended: {type: boolean}
        cues:
          type: array
          items:
            type: object
            required: [id, date, data]
            properties:
              id: {type: integer}
              date: {type: string, format: date-time}
              data: {type: object}
    Entries:
      type: object
      description: Base URLs by region.
      required: [region, regions]
      properties:
        region: {type: string, description: Of the relay that answers}
        regions: {type: object, additionalProperties: {type: array, items: {type: string}}}
    Grant:
      type: object
      description: The permission to send the epochs from epoch to last_epoch.
      required: [epoch, grant]
      properties:
        epoch: {type: integer}
        grant: {type: string}
        last_epoch: {type: integer}
    Refusal:
      type: object
      description: The body of every error.
      required: [code]
      properties:
        code:
          type: string
          enum: [bad_request, unauthorized, unknown_stream, not_found, superseded, ended, queued, unavailable]
        message: {type: string}
        reason: {type: string}
        retry_after_ms: {type: integer}
        estimated_wait_ms: {type: integer}
        ticket: {type: string, description: Keeps the position in the queue}
        cdn: {type: string, description: Where to watch instead of waiting}
        gap:
          type: object
          required: [first, last]
          properties:
            first: {type: string, pattern: '^[0-9]+$', description: Above 2^53}
            last: {type: string, pattern: '^[0-9]+$', description: Above 2^53}
    SteeringManifest:
      type: object
      description: As in HLS content steering.
      required: [VERSION, TTL, PATHWAY-PRIORITY]
      properties:
        VERSION: {type: integer}
        TTL: {type: integer}
        RELOAD-URI: {type: string}
        PATHWAY-PRIORITY: {type: array, items: {type: string}}
        PATHWAY-CLONES:
          type: array
          items:
            type: object
            required: [BASE-ID, ID, URI-REPLACEMENT]
            properties:
              BASE-ID: {type: string}
              ID: {type: string}
              URI-REPLACEMENT:
                type: object
                required: [PER-VARIANT-URIS]
                properties: {PER-VARIANT-URIS: {type: object, additionalProperties: {type: string}}}
    StoredBroadcast:
      type: object
      description: What the halls hold of one epoch.
      required: [broadcast, ended, segment_count, first_index, last_index, start_time]
      properties:
        broadcast: {$ref: '#/components/schemas/Broadcast'}
        show: {type: integer}
        ended: {type: boolean}
        segment_count: {type: integer}
        first_index: {type: integer}
        last_index: {type: integer}
        start_time: {type: string, format: date-time}
        timeline: {type: boolean}
    WhipStatus:
      type: object
      description: The state of a WHIP session.
      required: [state, draining, viewer_count]
      properties:
        state: {type: string, enum: [connecting, queued, live, ended]}
        refusal: {$ref: '#/components/schemas/Refusal'}
        warning: {type: string}
        last_epoch: {type: integer}
        draining: {type: boolean}
        viewer_count: {type: integer}
