package main

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/vokalo-live/vokalo/internal/config/units"
)

// durationValue is a flag that also takes days and weeks.
type durationValue struct{ target *time.Duration }

func addDurationFlag(command *cobra.Command, target *time.Duration, name string, value time.Duration, usage string) {
	*target = value
	command.Flags().Var(durationValue{target}, name, usage)
}

func (v durationValue) Type() string   { return "duration" }
func (v durationValue) String() string { return v.target.String() }
func (v durationValue) Set(text string) (err error) {
	*v.target, err = units.ParseDuration(text)
	return err
}

func addAuthorityFlag(command *cobra.Command) {
	command.Flags().String("ca-file", os.Getenv("VOKALO_CA_FILE"), "PEM `file` of authorities to trust instead of the system's (variable VOKALO_CA_FILE)")
}

// loadClientTLS returns the configuration that addAuthorityFlag's flag selects, or nil for the default.
func loadClientTLS(command *cobra.Command) (*tls.Config, error) {
	path := command.Flag("ca-file").Value.String()
	if path == "" {
		return nil, nil
	}
	authorities := x509.NewCertPool()
	if data, err := os.ReadFile(path); err != nil || !authorities.AppendCertsFromPEM(data) {
		return nil, fmt.Errorf("--ca-file %s: %w", path, cmp.Or(err, errors.New("no PEM certificate found")))
	}
	return &tls.Config{RootCAs: authorities}, nil
}

// newHTTPClient returns a client with the configuration of loadClientTLS.
func newHTTPClient(command *cobra.Command) (client *http.Client, err error) {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.TLSClientConfig, err = loadClientTLS(command)
	return &http.Client{Transport: transport}, err
}
