package directory

import "github.com/vokalo-live/vokalo/internal/auth"

// listCDNTickets returns the CDN tickets of the open shows under each key that a revocation has replaced during them.
func (t *term) listCDNTickets() *auth.CDNTickets {
	t.mutex.Lock()
	tickets := &auth.CDNTickets{Generation: t.state.Trust.Generation, ByStream: map[string][]string{}}
	showsByGeneration := t.state.ListShowsOfReplacedKeys()
	t.mutex.Unlock()
	for generation, shows := range showsByGeneration {
		t.keys.AddCDNTickets(tickets, generation, shows)
	}
	return tickets
}
