package player

import (
	"fmt"
	"io/fs"
	"regexp"
	"slices"
	"strings"
	"sync"
)

var (
	importPattern = regexp.MustCompile(`(?m)^import (\{[^}]*\}) from "\./(\w+)\.js";\n`)
	exportPattern = regexp.MustCompile(`(?m)^export ((?:async )?function|class|const) (\w+)`)
	// commentPattern matches comments that have their lines to themselves. No string of the player spans lines.
	commentPattern = regexp.MustCompile(`(?m)^ *(//.*|/\*\*(?:[^*]|\*+[^*/])*\*+/)\n`)
	indentPattern  = regexp.MustCompile(`(?m)^\s+`)
	// moduleSyntaxPattern matches what is left of a statement that the patterns above do not support.
	moduleSyntaxPattern = regexp.MustCompile(`(?m)^(import|export)\b.*`)
)

var getPlayerBundle = sync.OnceValues(func() ([]byte, error) { return bundleModule(files, "player") })
var getWatchBundle = sync.OnceValues(func() ([]byte, error) { return bundleModule(files, "watch") })

// readFile returns a file as it is served. player.js and watch.js include the modules that they import.
func readFile(name string) ([]byte, error) {
	switch name {
	case "player.js":
		return getPlayerBundle()
	case "watch.js":
		return getWatchBundle()
	}
	return files.ReadFile(name)
}

// bundleModule returns the module name.js of source together with every module that it imports, so that a browser
// needs one request. Each imported module becomes a function that returns its exports.
func bundleModule(source fs.FS, name string) ([]byte, error) {
	b := bundler{source: source, isBundled: map[string]bool{}}
	body, err := b.readModule(name, nil)
	return []byte(b.output.String() + compactScript(body)), err
}

type bundler struct {
	source    fs.FS
	isBundled map[string]bool
	output    strings.Builder
}

// readModule adds the imports of a module to the output, and returns its text. importers are the modules on the path
// from the entry.
func (b *bundler) readModule(name string, importers []string) (string, error) {
	content, err := fs.ReadFile(b.source, name+".js")
	if err != nil {
		return "", err
	}
	for _, match := range importPattern.FindAllStringSubmatch(string(content), -1) {
		if err := b.addModule(match[2], append(importers, name)); err != nil {
			return "", err
		}
	}
	return importPattern.ReplaceAllString(string(content), "const $1 = module_$2;\n"), nil
}

func (b *bundler) addModule(name string, importers []string) error {
	if slices.Contains(importers, name) {
		return fmt.Errorf("module %s.js imports itself through %v", name, importers)
	}
	if b.isBundled[name] {
		return nil
	}
	b.isBundled[name] = true
	body, err := b.readModule(name, importers)
	if err != nil {
		return err
	}
	var exports []string
	for _, match := range exportPattern.FindAllStringSubmatch(body, -1) {
		exports = append(exports, match[2])
	}
	body = exportPattern.ReplaceAllString(body, "$1 $2")
	if statement := moduleSyntaxPattern.FindString(body); statement != "" {
		return fmt.Errorf("module %s.js has the unsupported statement %q", name, statement)
	}
	fmt.Fprintf(&b.output, "const module_%s = (() => {\n%sreturn { %s };\n})();\n",
		name, compactScript(body), strings.Join(exports, ", "))
	return nil
}

func compactScript(text string) string {
	return indentPattern.ReplaceAllString(commentPattern.ReplaceAllString(text, ""), "")
}
