package health

import (
	"cmp"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/client/admin"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// maxTouchedStreams bounds the streams that one incident names.
const maxTouchedStreams = 10_000

// NewIncident returns the incident of problem, whose nodes last reported streams.
func NewIncident(problem admin.Problem, streams []topology.StreamReport) admin.Incident {
	incident := admin.Incident{Problem: problem}
	indexes := make(map[string]int, len(streams))
	for _, stream := range streams {
		duties := listDuties(stream)
		if _, isRepeat := indexes[stream.Stream]; isRepeat || len(duties) == 0 {
			continue
		}
		indexes[stream.Stream] = len(incident.Streams)
		touched := admin.TouchedStream{Name: stream.Stream, Duties: duties, ViewerCount: stream.Viewers}
		incident.Streams = append(incident.Streams, touched)
		incident.ViewerCount += stream.Viewers
	}
	incident.StreamCount = len(incident.Streams)
	slices.SortFunc(incident.Streams, func(a, b admin.TouchedStream) int {
		return cmp.Or(cmp.Compare(b.ViewerCount, a.ViewerCount), cmp.Compare(a.Name, b.Name))
	})
	incident.Streams = slices.Clone(incident.Streams[:min(incident.StreamCount, maxTouchedStreams)])
	return incident
}

func listDuties(stream topology.StreamReport) (duties []string) {
	if stream.Epoch != 0 {
		return []string{admin.DutyOrigin}
	}
	if stream.Ingest != nil && stream.Ingest.QueueReason == "" {
		duties = append(duties, admin.DutyGateway)
	} else if stream.HasEncoder {
		duties = append(duties, admin.DutyEncoder)
	}
	if stream.ParentRate > 0 {
		duties = append(duties, admin.DutyParent)
	}
	if stream.Viewers > 0 {
		duties = append(duties, admin.DutyEdge)
	}
	return duties
}

// NewPauseIncident returns the ended incident of a pause that node has reported. Its times are by that node's clock.
func NewPauseIncident(node string, pause topology.Pause, streams []topology.StreamReport) admin.Incident {
	endedAt := time.UnixMilli(pause.EndedAt).UTC()
	problem := NewProblem(KindNodePaused, node, "%s did not run for %.1f s", node, pause.Duration.Seconds())
	problem.Since = endedAt.Add(-pause.Duration).Truncate(time.Second)
	incident := NewIncident(problem, streams)
	incident.Until = endedAt.Truncate(time.Second)
	return incident
}
