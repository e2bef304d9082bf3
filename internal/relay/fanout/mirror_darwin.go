package fanout

// There are no page files here, so every record is copied to each socket.

func createPageFile() *pageFile            { return nil }
func (*pageFile) writeAt([]byte, int) bool { return false }
func (*pageFile) close()                   {}
func (*mirror) send(int) int               { return 0 }
