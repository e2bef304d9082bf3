package directory

import (
	"cmp"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/vokalo-live/vokalo/client/admin"
	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/directory/state"
	"github.com/vokalo-live/vokalo/internal/experience"
	"github.com/vokalo-live/vokalo/internal/httpserver/routing"
	"github.com/vokalo-live/vokalo/internal/segment"
)

// The followers hold what viewers report, outside the replicated state and without server.mutex.

const defaultExperienceStreamCount = 20

// addExperienceRoutes registers the admin API's endpoints, each behind wrap.
func (s *server) addExperienceRoutes(mux routing.Registrar, wrap func(http.Handler) http.Handler) {
	mux.Handle("GET /v1/experience", wrap(http.HandlerFunc(s.serveExperience)))
	mux.Handle("GET /v1/streams/{name}/experience", wrap(http.HandlerFunc(s.serveStreamExperience)))
}

// findExperienceHolder returns the address of a follower if this replica leads and reaches one, and otherwise "".
func (s *server) findExperienceHolder() string {
	if !s.node.Status().Leading {
		return ""
	}
	for _, replica := range s.listReplicas() {
		if replica.Address != s.settings.Advertise && replica.Phase == admin.PhaseCaughtUp {
			return replica.Address
		}
	}
	return ""
}

func (s *server) receiveExperience(writer http.ResponseWriter, request *http.Request) {
	summary, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, experience.MaxSummarySize))
	if err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	peer := auth.GetPeer(request.TLS)
	relayID := peer.NodeID
	if peer.IsShared() {
		relayID = request.RemoteAddr
	}
	s.experience.SetSummary(time.Now(), relayID, summary)
}

func (s *server) serveExperience(writer http.ResponseWriter, request *http.Request) {
	text := request.URL.Query().Get("limit")
	limit, err := strconv.Atoi(cmp.Or(text, "0"))
	if err != nil || limit < 0 || limit > experience.MaxListedStreamCount {
		const format = "%w: limit is %.40q, expected 1 to %d"
		writeError(writer, fmt.Errorf(format, state.ErrInvalid, text, experience.MaxListedStreamCount))
		return
	}
	writeJSON(writer, http.StatusOK,
		s.experience.DescribeCluster(time.Now(), cmp.Or(limit, defaultExperienceStreamCount)))
}

func (s *server) serveStreamExperience(writer http.ResponseWriter, request *http.Request) {
	name := request.PathValue("name")
	if err := segment.ValidateStreamName(name); err != nil {
		writeError(writer, fmt.Errorf("%w: %w", state.ErrInvalid, err))
		return
	}
	writeJSON(writer, http.StatusOK, s.experience.DescribeStream(time.Now(), name))
}
