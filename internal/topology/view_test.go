package topology

import "testing"

// A directory of the first release may hold several origins for one hall of a shard.
func TestEveryNodeFindsTheSameOfDuplicateOrigins(t *testing.T) {
	view := View{Nodes: map[string]*Node{}}
	for _, id := range []string{"a", "b", "c", "d"} {
		view.Nodes[id] = &Node{ID: id, Role: RoleOrigin, Hall: Halls[0], Alive: id != "a"}
	}
	for range 50 {
		if origins := view.FindOrigins(0); origins[0].ID != "b" || origins[1] != nil {
			t.Fatalf("got %+v and %+v, expected b and none", origins[0], origins[1])
		}
	}
}
