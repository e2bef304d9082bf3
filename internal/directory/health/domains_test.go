package health

import (
	"slices"
	"testing"

	"github.com/vokalo-live/vokalo/client/admin"
)

func TestDependenceOnOneDomainIsListed(t *testing.T) {
	for _, test := range []struct {
		halls       []string
		groupCounts map[string]int
		expected    []string
	}{
		{[]string{"", "", ""}, nil, nil},
		{[]string{"a", "b", ""}, nil, nil},
		{[]string{"a", "b", "a"}, nil, []string{"2 of 3 directory replicas are in hall a"}},
		{[]string{""}, map[string]int{"hall b": 7}, []string{"7 of 256 stream groups have both parents in hall b"}},
	} {
		cluster := Cluster{Status: &admin.Status{}, UnspreadGroupCounts: test.groupCounts}
		for _, hall := range test.halls {
			cluster.Status.Replicas = append(cluster.Status.Replicas, admin.Replica{Hall: hall})
		}
		var summaries []string
		for _, problem := range ListProblems(cluster) {
			if problem.Kind == KindParentsInOneDomain || problem.Kind == KindQuorumInOneDomain {
				summaries = append(summaries, problem.Summary)
			}
		}
		if !slices.Equal(summaries, test.expected) {
			t.Errorf("%+v: the problems are %q", test, summaries)
		}
	}
}
