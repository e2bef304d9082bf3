package agent

import (
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/directory/protocol"
)

type handlerTransport struct{ http.Handler }

func (h handlerTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	h.ServeHTTP(recorder, request)
	return recorder.Result(), nil
}

func TestLeaderWithoutBatchesGetsEachCallByItself(t *testing.T) {
	mux := http.NewServeMux()
	mux.HandleFunc(protocol.PathRenew, func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(writer, request.Body)
	})
	client := newLeaderClient(new(auth.Keys), []string{"replica.invalid"}, slog.New(slog.DiscardHandler))
	client.httpClient = &http.Client{Transport: handlerTransport{mux}}
	var reply protocol.OpenReply
	err := client.sellerCalls.callLeader(t.Context(), protocol.PathRenew, protocol.RenewRequest{Grant: "grant"}, &reply)
	if err != nil || reply.Grant != "grant" {
		t.Errorf("got %+v and error %v", reply, err)
	}
}
