// Package strictyaml decodes YAML files that people write. It exists because the library's errors name Go types
// instead of key paths, and because the library has no required keys or defaults (the `required` and `default` tags).
package strictyaml

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"reflect"
	"strings"

	"go.yaml.in/yaml/v4"
)

// MaxFileBytes is the largest document that is accepted.
const MaxFileBytes = 1 << 20

// ReadFile reads no more of path than Decode needs to accept or refuse it.
func ReadFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.LimitReader(file, MaxFileBytes+1))
}

// Decode fills the struct that target points to from the one document in data. Errors name the line, the key and the cause.
func Decode(data []byte, target any) error {
	if len(data) > MaxFileBytes {
		return fmt.Errorf("file is larger than the limit of %d bytes", MaxFileBytes)
	}
	loader, err := yaml.NewLoader(bytes.NewReader(data))
	if err != nil {
		return err
	}
	var root, extra yaml.Node
	if err := loader.Load(&root); errors.Is(err, io.EOF) {
		return errors.New("file contains no YAML document")
	} else if err != nil {
		return rewordSyntaxError(err)
	}
	if err := loader.Load(&extra); err == nil && !isNull(resolveNode(&extra)) {
		return errors.New("file contains more than one YAML document")
	} else if err != nil && !errors.Is(err, io.EOF) {
		return rewordSyntaxError(err)
	}
	return Value{&decoder{remainingNodes: MaxFileBytes}, &root, ""}.Decode(target)
}

func rewordSyntaxError(err error) error {
	if syntaxError, ok := errors.AsType[*yaml.LoadError](err); ok && syntaxError.Mark.Line > 0 {
		return fmt.Errorf("line %d, column %d: not YAML: %s (check for tabs, non-breaking spaces and missing quotes here and just above)",
			syntaxError.Mark.Line, syntaxError.Mark.Column, syntaxError.Message)
	}
	return err
}

// DecodeText sets the scalar or list that target points to from a flag or an environment variable, by the rules of a
// file. List elements are separated by commas. Errors begin with name.
func DecodeText(name, text string, target any) error {
	newScalar := func(text string) *yaml.Node { return &yaml.Node{Kind: yaml.ScalarNode, Value: text} }
	node := newScalar(text)
	switch reflect.TypeOf(target).Elem().Kind() {
	case reflect.String:
		node.Tag = "!!str"
	case reflect.Slice:
		node = &yaml.Node{Kind: yaml.SequenceNode}
		for element := range strings.SplitSeq(text, ",") {
			node.Content = append(node.Content, newScalar(strings.TrimSpace(element)))
		}
	}
	return Value{&decoder{remainingNodes: MaxFileBytes}, node, name}.Decode(target)
}

// Unmarshaler is implemented by types with a syntax of their own.
type Unmarshaler interface{ DecodeValue(Value) error }

// Value is a part of a document.
type Value struct {
	decoder *decoder
	node    *yaml.Node
	path    string
}

// Decode fills what target points to.
func (v Value) Decode(target any) error {
	return v.decoder.decodeValue(v.node, reflect.ValueOf(target).Elem(), v.path)
}

// GetText returns the text of a scalar.
func (v Value) GetText() string { return v.node.Value }

// VisitEntries calls visit for each entry of a mapping, in order.
func (v Value) VisitEntries(visit func(key string, entry Value) error) error {
	return visitMapping(v.node, v.path, func(key, entry *yaml.Node, entryPath string) error {
		return visit(key.Value, Value{v.decoder, entry, entryPath})
	})
}

// NewMismatchError returns the error for a value that is not what expected describes.
func (v Value) NewMismatchError(expected string) error {
	return newNodeError(v.node, v.path, "expected %s, got %s", expected, describeNode(v.node))
}
