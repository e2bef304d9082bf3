package strictyaml

import (
	"fmt"
	"math"
	"reflect"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v4"

	"github.com/vokalo-live/vokalo/internal/config/units"
)

// decoder fills structs from a YAML node tree.
type decoder struct {
	// remainingNodes bounds the expansion of aliases.
	remainingNodes int
}

func newNodeError(node *yaml.Node, path, format string, arguments ...any) error {
	if path == "" {
		path = "top level"
	}
	if node.Line == 0 { // not from a file
		return fmt.Errorf("%s: %s", path, fmt.Sprintf(format, arguments...))
	}
	return fmt.Errorf("line %d: %s: %s", node.Line, path, fmt.Sprintf(format, arguments...))
}

func resolveNode(node *yaml.Node) *yaml.Node {
	if node.Kind == yaml.DocumentNode && len(node.Content) == 1 {
		node = node.Content[0]
	}
	if node.Kind == yaml.AliasNode {
		return node.Alias
	}
	return node
}

func isNull(node *yaml.Node) bool { return node.Kind == yaml.ScalarNode && node.ShortTag() == "!!null" }

func describeNode(node *yaml.Node) string {
	switch {
	case node.Kind == yaml.MappingNode:
		return "a mapping"
	case node.Kind == yaml.SequenceNode:
		return fmt.Sprintf("a list of %d", len(node.Content))
	case isNull(node):
		return "no value"
	case node.ShortTag() == "!!str":
		return fmt.Sprintf("the string %q", node.Value)
	}
	return node.Value
}

func (d *decoder) decodeValue(node *yaml.Node, value reflect.Value, path string) error {
	node = resolveNode(node)
	if d.remainingNodes--; d.remainingNodes < 0 {
		return newNodeError(node, path, "aliases expand to more than %d values", MaxFileBytes)
	}
	if target, ok := value.Addr().Interface().(Unmarshaler); ok {
		return target.DecodeValue(Value{d, node, path})
	}
	switch value.Kind() {
	case reflect.Pointer:
		value.Set(reflect.New(value.Type().Elem()))
		return d.decodeValue(node, value.Elem(), path)
	case reflect.Struct:
		return d.decodeStruct(node, value, path)
	case reflect.Map:
		return visitMapping(node, path, func(key, entry *yaml.Node, entryPath string) error {
			return d.decodeMapEntry(key, entry, value, entryPath)
		})
	case reflect.Slice, reflect.Array:
		return d.decodeList(node, value, path)
	}
	return decodeScalar(node, value, path)
}

func (d *decoder) decodeMapEntry(key, entry *yaml.Node, mapValue reflect.Value, path string) error {
	if mapValue.IsNil() {
		mapValue.Set(reflect.MakeMap(mapValue.Type()))
	}
	element := reflect.New(mapValue.Type().Elem()).Elem()
	if err := d.decodeValue(entry, element, path); err != nil {
		return err
	}
	mapValue.SetMapIndex(reflect.ValueOf(key.Value), element)
	return nil
}

// decodeList accepts a single value in place of a list with one element.
func (d *decoder) decodeList(node *yaml.Node, value reflect.Value, path string) error {
	elements := node.Content
	if node.Kind != yaml.SequenceNode {
		elements = []*yaml.Node{node}
	}
	if value.Kind() == reflect.Array && len(elements) != value.Len() {
		return newNodeError(node, path, "expected a list of %d numbers, got %s", value.Len(), describeNode(node))
	}
	if value.Kind() == reflect.Slice && len(elements) > 0 {
		value.Set(reflect.MakeSlice(value.Type(), len(elements), len(elements)))
	}
	for index, element := range elements {
		if err := d.decodeValue(element, value.Index(index), fmt.Sprintf("%s[%d]", path, index)); err != nil {
			return err
		}
	}
	return nil
}

func (d *decoder) decodeStruct(node *yaml.Node, value reflect.Value, path string) error {
	setTagDefaults(value)
	keys := make([]string, value.NumField())
	for index := range keys {
		keys[index], _, _ = strings.Cut(value.Type().Field(index).Tag.Get("yaml"), ",")
	}
	inlineIndex := slices.Index(keys, "")
	isPresent := make([]bool, len(keys))
	err := visitMapping(node, path, func(key, entry *yaml.Node, entryPath string) error {
		index := slices.Index(keys, key.Value)
		if index < 0 && inlineIndex >= 0 {
			return d.decodeMapEntry(key, entry, value.Field(inlineIndex), entryPath)
		}
		if index < 0 {
			return newNodeError(key, entryPath, "unknown key; expected one of %s", strings.Join(keys, ", "))
		}
		field := value.Field(index)
		isSection := field.Kind() == reflect.Slice || field.Kind() == reflect.Struct || field.Kind() == reflect.Map
		if isSection && isNull(resolveNode(entry)) {
			return nil // A section whose entries are all commented out is absent.
		}
		isPresent[index] = true
		return d.decodeValue(entry, field, entryPath)
	})
	if err != nil {
		return err
	}
	for index, key := range keys {
		if !isPresent[index] && value.Type().Field(index).Tag.Get("required") != "" {
			return newNodeError(node, joinPath(path, key), "required key is missing")
		}
	}
	return nil
}

func setTagDefaults(value reflect.Value) {
	for index := range value.NumField() {
		field := value.Field(index)
		if text := value.Type().Field(index).Tag.Get("default"); text != "" {
			if _, err := fmt.Sscan(text, field.Addr().Interface()); err != nil {
				panic(fmt.Sprintf("strictyaml: invalid default tag %q: %v", text, err))
			}
		} else if field.Kind() == reflect.Struct {
			setTagDefaults(field)
		}
	}
}

func joinPath(path, key string) string { return strings.TrimPrefix(path+"."+key, ".") }

func visitMapping(node *yaml.Node, path string, visit func(key, entry *yaml.Node, entryPath string) error) error {
	if node.Kind != yaml.MappingNode {
		return newNodeError(node, path, "expected a mapping, got %s", describeNode(node))
	}
	firstLines := map[string]int{}
	for index := 0; index+1 < len(node.Content); index += 2 {
		key := resolveNode(node.Content[index])
		entryPath := joinPath(path, key.Value)
		if line, found := firstLines[key.Value]; found {
			return newNodeError(key, entryPath, "duplicate key, first set on line %d", line)
		}
		firstLines[key.Value] = key.Line
		if err := visit(key, node.Content[index+1], entryPath); err != nil {
			return err
		}
	}
	return nil
}

func decodeScalar(node *yaml.Node, value reflect.Value, path string) error {
	expected := map[reflect.Kind]string{
		reflect.String: "a string", reflect.Bool: "true or false", reflect.Float64: "a finite number",
		reflect.Int: "an integer", reflect.Int64: "an integer",
	}[value.Kind()]
	if value.Type() == reflect.TypeFor[time.Duration]() {
		duration, err := units.ParseDuration(node.Value)
		if err != nil {
			return newNodeError(node, path, "expected a duration such as 90s, 12h or 30d, got %s", describeNode(node))
		}
		value.SetInt(int64(duration))
		return nil
	}
	isValid := node.Kind == yaml.ScalarNode && !isNull(node)
	if isValid && value.Kind() == reflect.String {
		value.SetString(node.Value)
		return nil
	}
	// YAML 1.1 reads 010 as 8 and YAML 1.2 as 10.
	if len(node.Value) > 1 && node.Value[0] == '0' && node.Value[1] >= '0' && node.Value[1] <= '9' {
		return newNodeError(node, path, "%s has a leading zero, which is ambiguous in YAML", node.Value)
	}
	isValid = isValid && node.Load(value.Addr().Interface()) == nil
	if !isValid || value.CanFloat() && (math.IsNaN(value.Float()) || math.IsInf(value.Float(), 0)) {
		return newNodeError(node, path, "expected %s, got %s", expected, describeNode(node))
	}
	return nil
}
