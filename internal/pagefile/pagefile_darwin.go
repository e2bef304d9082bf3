package pagefile

// There are no page files here, so everything is copied to each socket.

func createPageFile() *pageFile            { return nil }
func (*pageFile) writeAt([]byte, int) bool { return false }
func (*pageFile) close()                   {}

// Send is never reached, since no Copy is usable.
func (*Copy) Send(int) int { return 0 }
