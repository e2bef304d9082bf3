package delivery

import "net/http"

// SendShared answers with response in ClassBackground, without copying it. It returns when the response has been
// framed or the client has left. Nothing else may be written to w, and its header is not sent.
func SendShared(w http.ResponseWriter, response *Response) {
	writer, isExchange := w.(*responseWriter)
	if !isExchange {
		clear(w.Header())
		for _, field := range response.listFields() {
			w.Header().Set(field.Name, field.Value)
		}
		w.WriteHeader(response.Status)
		w.Write(response.Body) // a write error means that the client has left
		return
	}
	x, isClosed := writer.exchange, false
	writer.isHijacked = true
	x.GetWorker().Do(func() {
		x.Respond(response, ClassBackground)
		if isClosed = x.isClosed; !isClosed {
			x.producer = writer
		}
	})
	if !isClosed && !waitForSignal(writer.drained, writer.deadline) {
		x.GetWorker().Do(x.Abort)
	}
}

// GetConnectionState is Exchange.GetConnectionState for a handler. It returns nil unless w is an exchange's.
func GetConnectionState(w http.ResponseWriter) any {
	if writer, isExchange := w.(*responseWriter); isExchange {
		return writer.connectionState
	}
	return nil
}

// KeepConnection is Exchange.KeepConnection for a handler.
func KeepConnection(w http.ResponseWriter, state any, maxCount int) {
	if writer, isExchange := w.(*responseWriter); isExchange {
		writer.exchange.GetWorker().Do(func() { writer.exchange.KeepConnection(state, maxCount) })
	}
}
