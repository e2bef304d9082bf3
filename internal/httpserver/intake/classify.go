package intake

// ClassifyRequest returns the class of a request for target, which is otherwise if nothing is known of it.
// isUnknown may be nil.
func ClassifyRequest(target string, otherwise Class, hasSession, isUnknown func(target string) bool) Class {
	switch {
	case hasSession(target):
		return Resume
	case isUnknown != nil && isUnknown(target):
		return Invalid
	}
	return otherwise
}
