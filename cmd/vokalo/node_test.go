package main

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestStartWithAbsentKeysExitsAsBadConfig(t *testing.T) {
	root := t.TempDir()
	path := filepath.Join(root, "directory.yaml")
	text := "version: 1\nid: a\nlisten: 127.0.0.1:1\nadvertise: 127.0.0.1:1\nreplicas: [127.0.0.1:1]\nkey_directory: " + root + "\ndata_directory: " + root + "\n"
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	command := newDirectoryCommand()
	command.SetArgs([]string{"--config", path})
	command.SetOut(io.Discard)
	command.SetErr(io.Discard)
	err := command.ExecuteContext(t.Context())
	if exit, _ := errors.AsType[exitError](err); exit.code != exitBadConfig || !strings.Contains(exit.err.Error(), path+": key_directory: key directory") {
		t.Fatalf("error %v, expected exit status %d with the file and key_directory", err, exitBadConfig)
	}
}
