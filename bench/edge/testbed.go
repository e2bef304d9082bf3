//go:build linux

package main

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"math/big"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/vishvananda/netlink"

	"github.com/vokalo-live/vokalo/internal/config"
	"github.com/vokalo-live/vokalo/internal/lab/cluster/network"
)

const (
	serverCoreCount = 2
	serverName      = "edge.test"
)

// testbed is the namespace, the cores and the certificate that all runs share.
type testbed struct {
	options
	directory       string // on tmpfs
	certificatePath string // PEM, with the key
	clientTLS       *tls.Config
	poller          *poller

	shaped, loopback network.Network
	linkCount        int
}

// setup describes the server of one run.
type setup struct {
	hasParts bool // the viewers request parts
	secure   bool
	// usesHTTP2 needs secure. With usesHLS too, the viewers are hls.js in Chromium.
	usesHTTP2, usesHLS bool
	// certificate, if set, replaces the testbed's.
	certificate config.TLS
	// hasPeer adds a second edge, and leaves one central relay.
	hasPeer   bool
	shaped    bool // behind a link of linkMbps; otherwise on loopback
	linkMbps  float64
	coreCount int
	// segmentSizes has one element per stream; see formatStream.
	segmentSizes []int
}

func formatStream(index int) string { return "s" + strconv.Itoa(index) }

func newTestbed(o options) (t *testbed, err error) {
	t = &testbed{options: o, loopback: network.NewLoopback()}
	if t.shaped, err = network.NewPrivate(); err != nil {
		return nil, err
	}
	device, err := netlink.LinkByName("lo")
	if err != nil {
		return nil, err
	}
	runtime.GOMAXPROCS(o.coreCount - serverCoreCount + 1) // one more for the poller, which mostly sleeps
	if err := errors.Join(
		netlink.LinkSetMTU(device, o.mtu),
		os.WriteFile("/proc/sys/net/ipv4/ip_local_port_range", []byte("32768 65535"), 0),
		// A whole segment fits the receive window, so it is transmitted on the server's time and not on the client's.
		setReceiveBufferSize(1<<20),
		exec.Command("taskset", "-a", "-c", "-p", formatCores(o.cores[serverCoreCount:o.coreCount]),
			strconv.Itoa(os.Getpid())).Run(),
	); err != nil {
		return nil, fmt.Errorf("configure the namespace and the CPU affinity: %w", err)
	}
	if t.poller, err = startPoller(); err != nil {
		return nil, err
	}
	if t.directory, err = os.MkdirTemp("/dev/shm", "vokalo-bench-"); err != nil {
		return nil, err
	}
	return t, t.createCertificate()
}

func setReceiveBufferSize(size int) error {
	return os.WriteFile("/proc/sys/net/ipv4/tcp_rmem", fmt.Appendf(nil, "4096 %d %d", size, 4*size), 0)
}

func formatCores(cores []int) string {
	return strings.ReplaceAll(strings.Trim(fmt.Sprint(cores), "[]"), " ", ",")
}

// formatCoreMask returns cores as binary digits, with core 0 last.
func formatCoreMask(cores []int) string {
	var mask big.Int
	for _, core := range cores {
		mask.SetBit(&mask, core, 1)
	}
	return mask.Text(2)
}

func (t *testbed) createCertificate() error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	template := &x509.Certificate{DNSNames: []string{serverName}, NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().AddDate(0, 1, 0)}
	certificate, certificateErr := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	encodedKey, keyErr := x509.MarshalPKCS8PrivateKey(key)
	text := slices.Concat(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}))
	t.clientTLS = &tls.Config{ServerName: serverName, RootCAs: x509.NewCertPool()}
	t.clientTLS.RootCAs.AppendCertsFromPEM(text)
	t.certificatePath = filepath.Join(t.directory, "certificate.pem")
	return errors.Join(certificateErr, keyErr, os.WriteFile(t.certificatePath, text, 0o600))
}

func (t *testbed) getNetwork(s setup) network.Network {
	if s.shaped {
		return t.shaped
	}
	return t.loopback
}

func (t *testbed) attachLink(s setup, rates network.Rates) (network.Link, error) {
	t.linkCount++
	return t.getNetwork(s).Attach(t.linkCount, rates)
}

// pinCommand moves command to the server's cores, from which Go then takes its number of processors.
func (t *testbed) pinCommand(command *exec.Cmd, coreCount int) (err error) {
	command.Args = append([]string{"taskset", "-c", formatCores(t.cores[:coreCount]), command.Path},
		command.Args[1:]...)
	command.Env = slices.DeleteFunc(command.Environ(), func(variable string) bool { return strings.HasPrefix(variable, "GOMAXPROCS=") })
	command.Path, err = exec.LookPath("taskset")
	return err
}

// readCPUTime returns the user and kernel time of a process and its children, network processing in their calls included.
func readCPUTime(processID int) (total time.Duration) {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*", processID)) // the pattern is valid
	for _, thread := range threads {
		total += time.Duration(readNumbers(thread + "/schedstat")[0])
		for _, child := range readNumbers(thread + "/children") {
			if child != 0 {
				total += readCPUTime(child)
			}
		}
	}
	return total
}

// readResidentSize returns the resident bytes of a process and its main thread's children.
func readResidentSize(processID int) int {
	size := readNumbers(fmt.Sprintf("/proc/%d/statm", processID))[1] * os.Getpagesize()
	for _, child := range readNumbers(fmt.Sprintf("/proc/%d/task/%[1]d/children", processID)) {
		if child != 0 {
			size += readResidentSize(child)
		}
	}
	return size
}

// readPeakResidentSize returns the most resident bytes that a process has had.
func readPeakResidentSize(processID int) int {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", processID)) // 0 for a process that has ended
	_, rest, _ := strings.Cut(string(status), "VmHWM:")
	var kibibytes int
	fmt.Sscan(rest, &kibibytes)
	return kibibytes << 10
}

// readNumbers returns the fields of a file, followed by two zeros that stand for those of a thread that has ended.
func readNumbers(path string) (numbers []int) {
	text, _ := os.ReadFile(path)
	for field := range strings.FieldsSeq(string(text)) {
		number, _ := strconv.Atoi(field)
		numbers = append(numbers, number)
	}
	return append(numbers, 0, 0)
}
