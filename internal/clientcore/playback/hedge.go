package playback

import "time"

const (
	// initialHedgeCount covers two silent entry relays.
	initialHedgeCount = 2
	// maxHedgeCount covers a resume's three fallbacks, its previous relay and an entry.
	maxHedgeCount = 4
	// hedgeInterval is the time in which a viewer earns one more hedged attempt.
	hedgeInterval = 2 * time.Second
	// firstHedgeInterval is shorter, so that a newcomer whose three entries are silent tries another region in time.
	firstHedgeInterval = time.Second
)

// hedgeBudget is a token bucket for attempts that start while another is unanswered. When every relay is slow
// because of a crowd, such attempts would multiply the crowd.
type hedgeBudget struct {
	count    int
	earnedAt time.Duration // from when the next token is earned
	isUsed   bool
}

// takeToken reports whether a hedged attempt may start at now, and otherwise when.
func (b *hedgeBudget) takeToken(now time.Duration) (isAllowed bool, allowedAt time.Duration) {
	if !b.isUsed {
		b.earnedAt, b.isUsed = now+firstHedgeInterval-hedgeInterval, true
	}
	earnedCount := (now - b.earnedAt) / hedgeInterval
	b.count, b.earnedAt = int(min(time.Duration(b.count)+earnedCount, maxHedgeCount)), b.earnedAt+earnedCount*hedgeInterval
	if b.count == 0 {
		return false, b.earnedAt + hedgeInterval
	}
	b.count--
	return true, now
}

// addToken credits an answer, which shows that its relay is not overloaded.
func (b *hedgeBudget) addToken() { b.count = min(b.count+1, maxHedgeCount) }
