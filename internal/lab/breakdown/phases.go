package breakdown

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/vokalo-live/vokalo/internal/lab/scenario"
)

// fullShare of its admission limit is reserved at a relay that counts as full.
const fullShare = 0.9

// passage is one machine's time in a phase, in seconds of the run.
type passage struct {
	node       string
	fromS, toS float64
	// cause is what the ledger says of its length, or empty.
	cause string
}

func (p passage) getLength() float64 { return p.toS - p.fromS }

func (r *run) tabulatePhases() Table {
	openingS, fallS := float64(r.sale.openingS), float64(r.sale.fallS)
	fullTimes := r.findFullTimes()
	var edgeFills, orders, boots, cloudFills, returns []passage
	for name, fullS := range fullTimes {
		if r.nodes[name].Tier == scenario.TierEdge {
			edgeFills = append(edgeFills, passage{node: name, fromS: openingS, toS: fullS})
		}
	}
	for _, host := range r.Context.Hosts {
		for _, instance := range host.Ledger {
			name, orderS, bootS := instance.Node.Name, instance.LaunchedAt.Seconds(), instance.BootedAt.Seconds()
			if !instance.Booted {
				continue
			}
			if orderS > 0 {
				cause := fmt.Sprintf("ordered after %.0f s, and booted in %.0f s", orderS-openingS, bootS-orderS)
				orders = append(orders, passage{node: name, fromS: openingS, toS: orderS})
				boots = append(boots, passage{node: name, fromS: openingS, toS: bootS, cause: cause})
			}
			if fullS, isFull := fullTimes[name]; isFull && orderS > 0 {
				cloudFills = append(cloudFills, passage{node: name, fromS: bootS, toS: fullS})
			}
			if returnS := instance.TerminatedAt.Seconds(); instance.Terminated && returnS >= fallS {
				returns = append(returns, passage{node: name, fromS: fallS, toS: returnS})
			}
		}
	}
	table := Table{
		Title:   "Phases, in seconds",
		Columns: []string{"Phase", "Machines", "Half", "90%", "Last", "The last one"},
	}
	r.addPhase(&table, "An edge is 90% reserved, after the opening", edgeFills)
	r.addPhase(&table, "A cloud relay that booted is ordered, after the opening", orders)
	r.addPhase(&table, "It has booted, after the opening", boots)
	r.addPhase(&table, "It is 90% reserved, after its boot", cloudFills)
	r.addPhase(&table, "It is returned, after the fall began", returns)
	return table
}

// findFullTimes returns when each relay was first full, from the opening on.
func (r *run) findFullTimes() map[string]float64 {
	times := map[string]float64{}
	for _, sample := range r.nodeSamples {
		for _, node := range sample.Nodes {
			report := node.LastReport
			isFull := report != nil && report.Limit > 0 && report.Reserved >= fullShare*report.Limit
			if _, wasFull := times[node.ID]; isFull && !wasFull && sample.Second >= float64(r.sale.openingS) {
				times[node.ID] = sample.Second
			}
		}
	}
	return times
}

func (r *run) addPhase(table *Table, name string, passages []passage) {
	if len(passages) == 0 {
		return
	}
	slices.SortFunc(passages, func(a, b passage) int {
		return cmp.Or(cmp.Compare(a.getLength(), b.getLength()), cmp.Compare(a.node, b.node))
	})
	row := []string{name, fmt.Sprint(len(passages))}
	for _, percent := range []int{50, 90, 100} {
		finishedCount := (len(passages)*percent + 99) / 100
		row = append(row, formatSeconds(passages[finishedCount-1].getLength()))
	}
	table.Rows = append(table.Rows, append(row, r.explainPassage(passages[len(passages)-1])))
}

// explainPassage names the machine, with the faults that hit it and its host's steal time during the passage.
func (r *run) explainPassage(p passage) string {
	parts := []string{p.node}
	if p.cause != "" {
		parts = append(parts, p.cause)
	}
	for _, fault := range r.Faults {
		if fault.StartS <= p.toS && p.fromS <= fault.EndS && slices.Contains(fault.Targets, p.node) {
			parts = append(parts, fmt.Sprintf("%s at %.0f s", fault.Action, fault.StartS))
		}
	}
	if usage, isMeasured := measureHost(r.hostSamples[r.hostIndexes[p.node]], p.fromS, p.toS); isMeasured {
		idle, steal := formatPercent(usage.Idle), formatPercent(usage.Steal)
		parts = append(parts, fmt.Sprintf("its host was %s idle and %s stolen", idle, steal))
	}
	return strings.Join(parts, "; ")
}
