package rtmp

import (
	"net/url"
	"slices"
	"strings"
)

// joinAddress returns "STREAM?QUERY", however an encoder has split its address between the application of its connect
// command and the key of its publish command. The stream is the last name in their path.
func joinAddress(application, key string) string {
	key = strings.TrimSpace(key)
	if unescaped, err := url.PathUnescape(key); err == nil && !strings.Contains(key, "?") {
		key = unescaped // some encoders escape the whole key
	}
	address := key
	if name, query, _ := strings.Cut(key, "?"); name == "" || !strings.Contains(query, "token=") {
		address = strings.TrimSpace(application) + "/" + key
	}
	var stream string
	var parameters []string
	for element := range strings.SplitSeq(address, "/") {
		name, query, _ := strings.Cut(element, "?")
		if name != "" {
			stream = name
		}
		for parameter := range strings.SplitSeq(query, "&") {
			if parameter != "" && !slices.Contains(parameters, parameter) {
				parameters = append(parameters, parameter)
			}
		}
	}
	if len(parameters) == 0 {
		return stream
	}
	return stream + "?" + strings.Join(parameters, "&")
}

// getApplication returns the application of a connect command, with the query that some encoders put only in tcUrl.
func getApplication(connect command) string {
	application, _ := connect.properties.GetString("app")
	serverURL, _ := connect.properties.GetString("tcUrl")
	if _, query, hasQuery := strings.Cut(serverURL, "?"); hasQuery && !strings.Contains(application, "?") {
		return application + "?" + query
	}
	return application
}
