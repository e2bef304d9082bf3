package config

import (
	"reflect"
	"strings"

	"github.com/vokalo-live/vokalo/internal/config/strictyaml"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// Setting is a key that an environment variable can set, and a flag too if it has Help.
type Setting struct {
	Key       string // such as relay.tls.key_file
	Flag      string // such as tls-key-file
	Variable  string // such as VOKALO_TLS_KEY_FILE
	Help      string
	IsBoolean bool

	fieldIndex []int
}

// ListSettings returns the common settings and those of role's section.
func ListSettings(role topology.Role) []Setting {
	return appendSettings(nil, role, reflect.TypeFor[Node](), "", nil)
}

func appendSettings(settings []Setting, role topology.Role, section reflect.Type, prefix string, parentIndex []int) []Setting {
	for field := range section.Fields() {
		name, _, _ := strings.Cut(field.Tag.Get("yaml"), ",")
		key, index := prefix+name, append(parentIndex[:len(parentIndex):len(parentIndex)], field.Index...)
		switch kind := field.Type.Kind(); {
		case kind == reflect.Struct:
			if prefix != "" || name == string(role) {
				settings = appendSettings(settings, role, field.Type, key+".", index)
			}
		case key != "version" && (kind != reflect.Slice || field.Type.Elem().Kind() == reflect.String):
			words := strings.ReplaceAll(strings.TrimPrefix(key, string(role)+"."), ".", "_")
			settings = append(settings, Setting{
				Key: key, Flag: strings.ReplaceAll(words, "_", "-"), Variable: "VOKALO_" + strings.ToUpper(words),
				Help: field.Tag.Get("help"), IsBoolean: kind == reflect.Bool, fieldIndex: index,
			})
		}
	}
	return settings
}

// applyOverrides returns the variable or flag that set each key.
func (n *Node) applyOverrides(role topology.Role, sources Sources) (map[string]string, error) {
	sourceByKey := map[string]string{}
	for _, setting := range ListSettings(role) {
		source := "--" + setting.Flag
		text, found := sources.Flags[setting.Flag]
		if !found && sources.LookupEnv != nil {
			source = setting.Variable
			text, found = sources.LookupEnv(setting.Variable)
		}
		if !found {
			continue
		}
		sourceByKey[setting.Key] = source
		target := reflect.ValueOf(n).Elem().FieldByIndex(setting.fieldIndex).Addr().Interface()
		if err := strictyaml.DecodeText(source+": "+setting.Key, text, target); err != nil {
			return nil, err
		}
	}
	return sourceByKey, nil
}
