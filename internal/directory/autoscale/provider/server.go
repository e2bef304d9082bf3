package provider

import (
	"crypto/subtle"
	"encoding/json"
	"errors"
	"net/http"
)

const instancesPath = "/v1/instances"

// instanceList is the response body of GET /v1/instances.
type instanceList struct {
	Instances []Instance `json:"instances"`
}

// NewHandler serves p to a Client:
//
//	GET    /v1/instances       list
//	PUT    /v1/instances/{id}  launch; 409 when refused, 429 when throttled
//	DELETE /v1/instances/{id}  terminate
//
// Every request must carry secret as a bearer token. An empty secret refuses all.
func NewHandler(p Provider, secret string) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET "+instancesPath, func(w http.ResponseWriter, r *http.Request) {
		instances, err := p.List(r.Context())
		if err != nil {
			writeResult(w, err)
			return
		}
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(instanceList{Instances: append([]Instance{}, instances...)})
	})
	mux.HandleFunc("PUT "+instancesPath+"/{id}", func(w http.ResponseWriter, r *http.Request) {
		writeResult(w, p.Launch(r.Context(), r.PathValue("id")))
	})
	mux.HandleFunc("DELETE "+instancesPath+"/{id}", func(w http.ResponseWriter, r *http.Request) {
		writeResult(w, p.Terminate(r.Context(), r.PathValue("id")))
	})
	expected := []byte("Bearer " + secret)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if secret == "" || subtle.ConstantTimeCompare([]byte(r.Header.Get("Authorization")), expected) != 1 {
			http.Error(w, "missing or incorrect bearer token", http.StatusUnauthorized)
			return
		}
		mux.ServeHTTP(w, r)
	})
}

func writeResult(w http.ResponseWriter, err error) {
	switch {
	case err == nil:
		w.WriteHeader(http.StatusNoContent)
	case errors.Is(err, ErrRefused):
		http.Error(w, err.Error(), http.StatusConflict)
	case errors.Is(err, ErrThrottled):
		http.Error(w, err.Error(), http.StatusTooManyRequests)
	case errors.Is(err, ErrInvalidID):
		http.Error(w, err.Error(), http.StatusBadRequest)
	default:
		http.Error(w, err.Error(), http.StatusInternalServerError)
	}
}
