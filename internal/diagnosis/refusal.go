package diagnosis

import (
	"log/slog"
	"strings"
)

// maxLoggedNameLength is below the length of every token.
const maxLoggedNameLength = 38

// LogRefusal logs a broadcaster's final refusal. reason must not contain a token. A long name is left out, because an
// unauthenticated seller may have pasted the token in its place.
func LogRefusal(logger *slog.Logger, protocol, stream, reason string) {
	if len(stream) > maxLoggedNameLength {
		stream, reason = "(long name)", strings.ReplaceAll(reason, stream, "(long name)")
	}
	logger.Warn("broadcaster refused", streamKey, stream, "protocol", protocol, "reason", reason)
}
