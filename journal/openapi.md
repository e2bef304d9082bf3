# Describing the HTTP APIs

| Option | Verdict |
| --- | --- |
| Generate the server from the description | The relay's paths bypass `net/http` for speed, and would have to be rewritten |
| Generate the description from Go's types | It would agree with the types by construction, and say nothing about statuses, scopes or bytes on the wire |
| **Write it, and test it against a running cluster** | Two things to edit, but CI fails when they differ |

`TestOpenAPI` calls every operation with every kind of token, and validates each response. For the other direction the servers list their routes, which `ServeMux` cannot, so they register through `routing`.

The check was checked: it failed for a field of the wrong type, a route left out of the description, a route hidden in the relay's engine, and a wrong scope.

## The Go client

Aliases of internal types compile in another module, but that module cannot name their fields' types or read their documentation, and it inherits Raft and the rest as dependencies.
`client/admin` therefore declares its own types and imports only the standard library. The directory converts to them in `adminview`, so the API's format no longer changes when the replicated state does.
