package sharedpipe

// There is no splice here, so no Copy is usable and callers write to each socket.

func createFilledPipe([]byte) (descriptor int, ok bool) { return -1, false }

type transferPipe struct{}

func (*transferPipe) send(source, socket, size int) int { return 0 }
func (*transferPipe) close()                            {}
