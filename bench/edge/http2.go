//go:build linux

package main

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"

	"github.com/vokalo-live/vokalo/internal/lab/h2client"
)

// maxRecordSize is the most that one read of a TLS connection returns.
const maxRecordSize = 16 << 10

// newBrowserTLSConfig returns the settings of a browser that has no session to resume.
func newBrowserTLSConfig() *tls.Config {
	return &tls.Config{
		ServerName: serverName, InsecureSkipVerify: true, NextProtos: []string{"h2"},
		ClientSessionCache: tls.NewLRUClientSessionCache(1),
	}
}

// completeHandshake returns errRefused if a busy relay closes the connection instead.
func completeHandshake(conn net.Conn) error {
	session := conn.(*tls.Conn)
	if err := session.Handshake(); err != nil {
		return errors.Join(errRefused, err)
	}
	if protocol := session.ConnectionState().NegotiatedProtocol; protocol != "h2" {
		return fmt.Errorf("the server selected protocol %q, expected h2", protocol)
	}
	return nil
}

func checkStatus(status int) error {
	switch status {
	case http.StatusOK:
		return nil
	case http.StatusServiceUnavailable:
		return errRefused
	}
	return fmt.Errorf("the server answered with status %d", status)
}

// http2Body reads the response to the only request of an HTTP/2 connection.
type http2Body struct {
	socket net.Conn
	conn   *h2client.Conn
	input  []byte

	status int
	unread bytes.Buffer
	// err follows unread.
	err error
}

// requestOverHTTP2 returns once the head of a 200 has arrived.
func requestOverHTTP2(socket net.Conn, target string) (io.Reader, error) {
	if err := completeHandshake(socket); err != nil {
		return nil, err
	}
	body := &http2Body{socket: socket, conn: h2client.NewConn(serverName, socket), input: make([]byte, maxRecordSize)}
	body.conn.Get(target, body)
	for body.status == 0 && body.err == nil {
		body.receive()
	}
	if body.status == 0 {
		return nil, body.err
	}
	return body, checkStatus(body.status)
}

func (b *http2Body) receive() {
	size, err := b.socket.Read(b.input)
	if err = errors.Join(b.conn.Receive(b.input[:size]), err); err != nil {
		b.conn.Fail(err)
	}
}

func (b *http2Body) Read(data []byte) (int, error) {
	for b.unread.Len() == 0 {
		if b.err != nil {
			return 0, b.err
		}
		b.receive()
	}
	return b.unread.Read(data)
}

func (b *http2Body) HandleHead(head h2client.Head) { b.status = head.Status }
func (b *http2Body) HandleReset(cause error)       { b.err = cause }

func (b *http2Body) HandleData(data []byte, isLast bool) {
	b.unread.Write(data)
	if isLast {
		b.err = io.EOF
	}
}
