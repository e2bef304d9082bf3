package wire

import (
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestIngestRequestRefusesUndefinedParameter(t *testing.T) {
	for query, isValid := range map[string]bool{"withdraw=1": true, "withdrawn=1": false, "pin=1&pin=0": false} {
		request := httptest.NewRequest(http.MethodPost, "/v1/streams/shop/ingest?"+query, nil)
		if _, err := ParseIngestRequest("shop", request); (err == nil) != isValid {
			t.Errorf("%s: error %v, expected valid: %t", query, err, isValid)
		}
	}
}
