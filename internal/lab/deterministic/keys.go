package deterministic

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// clusterKeys are random, except the relays' ticket key. Nothing else that they sign varies in size or affects a decision.
type clusterKeys struct {
	root              string
	directory, origin *auth.Keys
	publishToken      string
}

// createKeys writes the keys under root, where each relay process loads its own copy.
func createKeys(root string) (keys clusterKeys, err error) {
	keys.root = root
	if err := auth.CreateKeys(root); err != nil {
		return keys, err
	}
	if keys.directory, err = auth.LoadRoleKeys(root, topology.RoleDirectory); err != nil {
		return keys, err
	}
	if keys.origin, err = auth.LoadRoleKeys(root, topology.RoleOrigin); err != nil {
		return keys, err
	}
	admin, err := auth.LoadRoleKeys(root, topology.RoleAdmin)
	if err != nil {
		return keys, err
	}
	// A token's expiry is compared with the real clock.
	const lifetime = 100 * 365 * 24 * time.Hour
	keys.publishToken, err = admin.SignToken(auth.ScopePublish, auth.AnyStream, time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC), lifetime)
	return keys, err
}
