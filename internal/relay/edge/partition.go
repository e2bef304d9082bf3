package edge

// partition is the attached sessions of one goroutine. Their order depends only on the order of attaches and releases.
type partition struct {
	sessions []*Session
	byStream map[string][]*Session
}

func newPartition() *partition { return &partition{byStream: map[string][]*Session{}} }

func (p *partition) add(s *Session) {
	s.index, s.streamIndex = len(p.sessions), len(p.byStream[s.stream])
	p.sessions, p.byStream[s.stream] = append(p.sessions, s), append(p.byStream[s.stream], s)
}

func (p *partition) remove(s *Session) {
	p.sessions[len(p.sessions)-1].index = s.index
	p.sessions = removeBySwap(p.sessions, s.index)
	audience := p.byStream[s.stream]
	audience[len(audience)-1].streamIndex = s.streamIndex
	p.byStream[s.stream] = removeBySwap(audience, s.streamIndex)
	if len(audience) == 1 {
		delete(p.byStream, s.stream)
	}
}

func removeBySwap(sessions []*Session, index int) []*Session {
	last := len(sessions) - 1
	sessions[index] = sessions[last]
	sessions[last] = nil
	return sessions[:last]
}
