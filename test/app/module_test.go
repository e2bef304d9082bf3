//go:build video

package app

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/test/internal/harness"
)

// examples/moderator has a go.mod of its own, so the compiler refuses any internal package there.
func TestAnotherModuleUsesTheAdminClient(t *testing.T) {
	t.Parallel()
	const directory = "../../examples/moderator"
	runGo := func(arguments ...string) string {
		command := exec.Command("go", arguments...)
		command.Dir, command.Env = directory, append(os.Environ(), "GOPROXY=off", "GOWORK=off")
		output, err := command.CombinedOutput()
		if err != nil {
			t.Fatalf("go %v: %v\n%s", arguments, err, output)
		}
		return strings.Join(strings.Fields(string(output)), " ")
	}
	const expected = "github.com/vokalo-live/vokalo/client/admin example.com/moderator"
	if packages := runGo("list", "-deps", "-f", "{{if not .Standard}}{{.ImportPath}}{{end}}"); packages != expected {
		t.Errorf("the program needs the packages %s, expected %s", packages, expected)
	}
	program := filepath.Join(t.TempDir(), "moderator")
	runGo("build", "-buildvcs=false", "-o", program)

	c := harness.StartCluster(t, 1)
	_, stop, err := c.StartNamedClip("shop")
	requireNoError(t, err)
	t.Cleanup(stop)
	run := func(scope auth.Scope, arguments ...string) string {
		command := exec.Command(program, arguments...)
		command.Env = []string{
			"VOKALO_ADMIN=" + strings.Join(c.ListAdminURLs(), ","), "VOKALO_ADMIN_TOKEN=" + signToken(t, c, scope, ""),
		}
		output, _ := command.CombinedOutput()
		return string(output)
	}
	harness.WaitUntil(t, "the show is listed", func() bool {
		return strings.Contains(run(auth.ScopeRead), "shop\tlive")
	})
	if output := run(auth.ScopeRead, "shop"); !strings.Contains(output, "vokalo token moderate") {
		t.Errorf("with a read token, the end gives %q", output)
	}
	if output := run(auth.ScopeModerate, "shop"); !strings.Contains(output, "shop is ended") {
		t.Errorf("with a moderator's token, the end gives %q", output)
	}
}
