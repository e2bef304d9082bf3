openapi: 3.1.0
info:
  title: Vokalo monitor API
  version: '1'
  description: Every node serves it on monitor_listen, without authentication. See docs/reference/metrics.md.
servers: [{url: 'http://127.0.0.1:7402'}]
security: []
paths:
  /metrics:
    get:
      operationId: getMetrics
      summary: Get the node's Prometheus metrics
      responses:
        '200': {description: Success, content: {text/plain: {}}}
        '503': {description: Too many scrapes are running, content: {text/plain: {}}}
  /healthz:
    get:
      operationId: checkLiveness
      summary: Say that the process runs
      responses: {'200': {description: It does, content: {text/plain: {}}}}
  /readyz:
    get:
      operationId: checkReadiness
      summary: Say whether the node does its job
      responses:
        '200': {description: It does, content: {text/plain: {}}}
        '503': {description: The cause, content: {text/plain: {}}}
  /sessions:
    get:
      operationId: listSessions
      summary: List the sessions that have lately ended at a relay
      parameters:
        - {name: stream, in: query, schema: {type: string}}
        - {name: id, in: query, schema: {type: string}}
      responses:
        '200':
          description: One JSON object a line, oldest first
          content: {application/x-ndjson: {}}
        '404': {description: The node is not a running relay, content: {text/plain: {}}}
  /debug/pprof/{name}:
    parameters: [{$ref: '#/components/parameters/name'}]
    get:
      operationId: getProfile
      summary: Get a profile of the Go runtime, such as heap or goroutine
      parameters: [{name: debug, in: query, schema: {type: integer}}]
      responses:
        '200': {description: Success, content: {application/octet-stream: {}, text/plain: {}}}
        '404': {description: There is no such profile, content: {text/plain: {}}}
  /debug/pprof/profile:
    get:
      operationId: getCpuProfile
      summary: Record a CPU profile
      parameters: [{name: seconds, in: query, schema: {type: integer}}]
      responses: {'200': {description: Success, content: {application/octet-stream: {}}}}
  /debug/pprof/trace:
    get:
      operationId: getTrace
      summary: Record an execution trace
      parameters: [{name: seconds, in: query, schema: {type: number}}]
      responses: {'200': {description: Success, content: {application/octet-stream: {}}}}
components:
  parameters: {name: {name: name, in: path, required: true, schema: {type: string}}}
