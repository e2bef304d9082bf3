package leader

import "github.com/vokalo-live/vokalo/internal/directory/state"

// CountUnspreadGroups returns, by failure domain, the number of groups whose two holders are both in it.
func CountUnspreadGroups(replicated *state.State) map[string]int {
	counts := map[string]int{}
	for _, slots := range replicated.Groups {
		first, second := replicated.Nodes[slots[0].Holder], replicated.Nodes[slots[1].Holder]
		if first != nil && second != nil && first.CountSharedRisks(&second.Node) > 0 {
			counts[first.GetFailureDomain()]++
		}
	}
	return counts
}
