package sitelink

import "github.com/vokalo-live/vokalo/internal/topology"

// IsQueueing reports whether use shows that the link has no spare capacity.
func IsQueueing(use *topology.SiteLinkUse) bool {
	return use.IsMeasured && use.QueueShare >= quietQueueShare
}
