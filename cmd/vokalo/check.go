package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/url"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/config"
	"github.com/vokalo-live/vokalo/internal/directory/autoscale/provider"
	"github.com/vokalo-live/vokalo/internal/httpserver"
	"github.com/vokalo-live/vokalo/internal/relay/delivery"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// checkResources verifies the files and the program that node's settings name. It returns every failure, and writes
// what is only due soon to warnings.
func checkResources(ctx context.Context, role topology.Role, node config.Node, warnings io.Writer) error {
	var failures []error
	addResult := func(key string, faults []topology.Fault, err error) {
		if fault := topology.FindFault(faults, topology.FaultCertificateInvalid); fault != nil {
			err = errors.New("the node " + fault.Detail)
		} else if len(faults) > 0 {
			fmt.Fprintf(warnings, "warning: %s: the node %s\n", key, faults[0].Detail)
		}
		if err != nil {
			failures = append(failures, fmt.Errorf("%s: %w", key, err))
		}
	}
	faults, err := checkKeys(role, node)
	addResult("key_directory", faults, err)
	switch role {
	case topology.RoleRelay:
		faults, err = checkCertificate(node.Relay.TLS, node.Relay.PublicURL, node.Relay.ResumeURL)
		addResult("relay.tls", faults, err)
		for _, warning := range delivery.CheckHost() {
			fmt.Fprintf(warnings, "warning: host: %s\n", warning)
		}
	case topology.RoleDirectory:
		faults, err = checkCertificate(node.Directory.TLS, node.Directory.AdminURL)
		addResult("directory.tls", faults, err)
		if hasProviderCommand(role, node) {
			addResult("directory.cloud.command", nil, checkProvider(ctx, node.Directory.Cloud.Command))
		}
	}
	return errors.Join(failures...)
}

// loadResources returns those failures of checkResources with which the node cannot start.
func loadResources(role topology.Role, node config.Node) error {
	var failures []error
	addFailure := func(key string, err error) {
		if err != nil {
			failures = append(failures, fmt.Errorf("%s: %w", key, err))
		}
	}
	_, err := loadNodeKeys(role, node)
	addFailure("key_directory", err)
	files := map[topology.Role]config.TLS{topology.RoleRelay: node.Relay.TLS, topology.RoleDirectory: node.Directory.TLS}[role]
	_, err = httpserver.LoadCertificate(files, slog.New(slog.DiscardHandler))
	addFailure(string(role)+".tls", err)
	if hasProviderCommand(role, node) {
		_, err = provider.NewCommand(node.Directory.Cloud.Command, nil)
		addFailure("directory.cloud.command", err)
	}
	return errors.Join(failures...)
}

func hasProviderCommand(role topology.Role, node config.Node) bool {
	return role == topology.RoleDirectory && node.Directory.Cloud.Quota > 0 && len(node.Directory.Cloud.Command) > 0
}

func loadNodeKeys(role topology.Role, node config.Node) (*auth.Keys, error) {
	return auth.LoadNodeKeys(node.KeyDirectory, auth.NewIdentity(node.Describe(role)))
}

func checkKeys(role topology.Role, node config.Node) ([]topology.Fault, error) {
	keys, err := loadNodeKeys(role, node)
	if err != nil || !keys.HasCertificate() { // a cloud relay gets its certificate when it starts
		return nil, err
	}
	return keys.ListFaults(time.Now()), keys.VerifyCertificate(time.Now())
}

// checkCertificate also requires that the certificate names the host of each of urls that is not empty.
func checkCertificate(files config.TLS, urls ...string) ([]topology.Fault, error) {
	certificate, err := httpserver.LoadCertificate(files, slog.Default())
	if certificate == nil {
		return nil, err
	}
	for _, text := range urls {
		if parsed, _ := url.Parse(text); parsed != nil && text != "" {
			for _, leaf := range certificate.ListLeaves() {
				err = cmp.Or(err, leaf.VerifyHostname(parsed.Hostname()))
			}
		}
	}
	return certificate.ListFaults(time.Now()), err
}

// checkProvider runs only the command's list operation, which changes nothing.
func checkProvider(ctx context.Context, arguments []string) error {
	command, err := provider.NewCommand(arguments, nil)
	if err == nil {
		_, err = command.List(ctx)
	}
	return err
}
