package provider

import (
	"io"
	"os"
	"os/exec"
	"sync"
	"time"
)

// outputTimeout is how long after a command's exit its output is still collected, if a background process keeps it open.
const outputTimeout = time.Second

// outputPipe keeps the first maxListBytes+1 bytes of a command's output. Unlike the pipes of os/exec it
// is read for as long as any process has it open, so that a background process is not ended by SIGPIPE.
type outputPipe struct {
	writer *os.File
	closed chan struct{}

	mutex sync.Mutex
	data  []byte
}

func newOutputPipe() (*outputPipe, error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	p := &outputPipe{writer: writer, closed: make(chan struct{})}
	go func() {
		defer close(p.closed)
		defer reader.Close()
		io.Copy(p, reader) // neither side fails
	}()
	return p, nil
}

func (p *outputPipe) Write(data []byte) (int, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.data = append(p.data, data[:min(len(data), maxListBytes+1-len(p.data))]...)
	return len(data), nil
}

// collectOutput is called once the command has exited.
func (p *outputPipe) collectOutput() string {
	p.writer.Close()
	select {
	case <-p.closed:
	case <-time.After(outputTimeout):
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return string(p.data)
}

// runCommand returns an error only if command cannot start, or does not exit with 0.
func runCommand(command *exec.Cmd) (stdout, stderr string, err error) {
	stdoutPipe, err := newOutputPipe()
	if err != nil {
		return "", "", err
	}
	stderrPipe, err := newOutputPipe()
	if err != nil {
		return stdoutPipe.collectOutput(), "", err
	}
	command.Stdout, command.Stderr = stdoutPipe.writer, stderrPipe.writer
	err = command.Run()
	return stdoutPipe.collectOutput(), stderrPipe.collectOutput(), err
}
