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
	case topology.RoleDirectory:
		faults, err = checkCertificate(node.Directory.TLS, node.Directory.AdminURL)
		addResult("directory.tls", faults, err)
		if cloud := node.Directory.Cloud; cloud.Quota > 0 && len(cloud.Command) > 0 {
			addResult("directory.cloud.command", nil, checkProvider(ctx, cloud.Command))
		}
	}
	return errors.Join(failures...)
}

func checkKeys(role topology.Role, node config.Node) ([]topology.Fault, error) {
	keys, err := auth.LoadNodeKeys(node.KeyDirectory, auth.NewIdentity(node.Describe(role)))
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
