package endtoend

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"mosaiccommons.example/hypermesh/internal/api/apitest"
	"mosaiccommons.example/hypermesh/internal/api/clustertest"
)

// startPut returns once the handler reads the request body. finishPut sends body, and returns the response body.
func startPut(t *testing.T, apiURL, path, token, body string) (finishPut func() string) {
	host := strings.TrimPrefix(apiURL, "http://")
	connection, err := (&net.Dialer{}).DialContext(t.Context(), "tcp", host)
	apitest.RequireNoError(t, err)
	t.Cleanup(func() { connection.Close() })
	reader := bufio.NewReader(connection)
	exchangeText := func(text string, expectedStatus int) string {
		_, err := io.WriteString(connection, text)
		apitest.RequireNoError(t, err)
		response, err := http.ReadResponse(reader, nil)
		apitest.RequireNoError(t, err)
		defer response.Body.Close()
		responseBody, _ := io.ReadAll(response.Body)
		if response.StatusCode != expectedStatus {
			t.Fatalf("status %d with body %q, expected %d", response.StatusCode, responseBody, expectedStatus)
		}
		return string(responseBody)
	}
	const headerFormat = "PUT %s HTTP/1.1\r\nHost: %s\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\nExpect: 100-continue\r\n\r\n"
	exchangeText(fmt.Sprintf(headerFormat, path, host, token, len(body)), http.StatusContinue)
	return func() string { return exchangeText(body, http.StatusOK) }
}

func TestConcurrentUpdatesOfSettingsKeepBothFields(t *testing.T) {
	home := startShardedCluster(t).FindHome("alice")
	for _, testCase := range []struct{ path, token, first, second, expected string }{
		{"/v1/accounts/alice/preferences", home.Accounts["alice"], `{"stranger_quota":2}`, `{"accept":"followed"}`, `{"accept":"followed","stranger_quota":2,"history_days":0}`},
		{"/v1/admin/accounts/alice/restriction", home.AdminToken, `{"suspended":true}`, `{"messages_per_hour":3}`, `{"suspended":true,"messages_per_hour":3}`},
	} {
		t.Run(testCase.path, func(t *testing.T) {
			finishFirst := startPut(t, home.APIURL, testCase.path, testCase.token, testCase.first)
			finishSecond := startPut(t, home.APIURL, testCase.path, testCase.token, testCase.second)
			finishFirst()
			clustertest.ExpectText(t, finishSecond(), testCase.expected)
		})
	}
}
