package directory

import (
	"net/http"

	"github.com/vokalo-live/vokalo/internal/directory/adminview"
	"github.com/vokalo-live/vokalo/internal/directory/state"
)

func (t *term) servePolicy(*http.Request) (any, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return adminview.DescribePolicy(t.state.Policy), nil
}

func (t *term) servePolicyChange(request *http.Request) (any, error) {
	var change state.PolicyChange
	if err := decodeAdminBody(request, &change); err != nil {
		return nil, err
	}
	if err := t.executeRequest(request, state.Command{ChangePolicy: &change}); err != nil {
		return nil, err
	}
	policy, err := t.servePolicy(request)
	t.logger.Info("policy set by an operator", "policy", policy)
	return policy, err
}
