package topology

// domainKey identifies a failure domain without allocating.
type domainKey struct{ kind, name string }

func (n *Node) getDomainKey() domainKey {
	switch {
	case n.Hall != "":
		return domainKey{"hall", n.Hall}
	case n.Region != "" && n.Tier == TierCloud:
		return domainKey{"zone", n.Region}
	case n.Region != "" && n.Tier == TierEdge:
		return domainKey{"region", n.Region}
	case n.Rack != "":
		return domainKey{"rack", n.Rack}
	}
	return domainKey{"node", n.ID}
}

// GetFailureDomain names the nodes that can fail together with n: those of its hall, region or cloud zone, or else
// of its rack. A node with none of these is a domain of its own.
func (n *Node) GetFailureDomain() string {
	key := n.getDomainKey()
	return key.kind + " " + key.name
}

// SharesRack reports whether n and other name the same rack of the same failure domain.
func (n *Node) SharesRack(other *Node) bool {
	return n.Rack != "" && n.Rack == other.Rack && n.getDomainKey() == other.getDomainKey()
}

// CountSharedRisks adds 1 for each of others that is in the failure domain of n, and 1 more if it is in its rack.
// Of several candidates for a redundant duty, the one with the lowest count is the least likely to fail with others.
func (n *Node) CountSharedRisks(others ...*Node) (count int) {
	key := n.getDomainKey()
	for _, other := range others {
		if n.SharesRack(other) {
			count += 2
		} else if key == other.getDomainKey() {
			count++
		}
	}
	return count
}
