package player

import (
	"strings"
	"testing"
	"testing/fstest"
)

func TestBundleHasEachModuleOnceAfterItsImports(t *testing.T) {
	bundle, err := bundleModule(fstest.MapFS{
		"a.js": {Data: []byte("// A.\nimport { b } from \"./b.js\";\nimport { C } from \"./c.js\";\n" +
			"export const a = b(C);\n")},
		"b.js": {Data: []byte("import { C } from \"./c.js\";\n/**\n * B.\n */\nexport function b() {\n  return C;\n}\n")},
		"c.js": {Data: []byte("export const C = /** @type {string} */ (\"//\");\n")},
	}, "a")
	const expected = `const module_c = (() => {
const C = /** @type {string} */ ("//");
return { C };
})();
const module_b = (() => {
const { C } = module_c;
function b() {
return C;
}
return { b };
})();
const { b } = module_b;
const { C } = module_c;
export const a = b(C);
`
	if err != nil || string(bundle) != expected {
		t.Errorf("got error %v and bundle:\n%s", err, bundle)
	}
}

func TestBundleRefusesWhatItCannotTranslate(t *testing.T) {
	for content, expected := range map[string]string{
		"import { a } from \"./a.js\";\n": "imports itself",
		"import { c } from \"./c.js\";\n": "c.js",
		"export default 1;\n":             "unsupported statement",
	} {
		source := fstest.MapFS{"a.js": {Data: []byte("import { b } from \"./b.js\";\n")}, "b.js": {Data: []byte(content)}}
		if _, err := bundleModule(source, "a"); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("module %q: got error %v, expected %q", content, err, expected)
		}
	}
}

func TestPlayerBundleImportsNothing(t *testing.T) {
	bundle, err := bundleModule(files, "player")
	if text := string(bundle); err != nil || strings.Contains(text, "\nimport ") || strings.Contains(text, "import(\"./") {
		t.Errorf("got error %v, or a bundle that needs a further request", err)
	}
}
