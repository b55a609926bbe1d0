package api_test

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"mosaiccommons.example/hypermesh/internal/api"
	"mosaiccommons.example/hypermesh/internal/api/apitest"
	"mosaiccommons.example/hypermesh/internal/api/clustertest"
)

func TestOnlyTheMetricsListenerServesMetricsWithoutAToken(t *testing.T) {
	address := clustertest.ReserveAddress(t)
	server := apitest.StartServer(t, api.Config{Settings: api.Settings{MetricsListen: address}})
	if status, _, _ := sendRequest(t, server, "GET /metrics", "", headers{"Authorization": ""}); status != http.StatusUnauthorized {
		t.Errorf("/metrics on the API's listener has status %d, expected 401", status)
	}
	metricsServer := &apitest.Server{URL: "http://" + address}
	for _, testCase := range []struct {
		path, host     string
		expectedStatus int
		expectedText   string
	}{
		{"/metrics", "", http.StatusOK, "hypermesh_ready 1"},
		{"/metrics", "other.example", http.StatusForbidden, "allowed_hosts"},
		{"/v1/status", "", http.StatusNotFound, ""},
	} {
		status, _, body := sendRequest(t, metricsServer, "GET "+testCase.path, "", headers{"Authorization": "", "Host": testCase.host})
		if text, _ := io.ReadAll(body); status != testCase.expectedStatus || !strings.Contains(string(text), testCase.expectedText) {
			t.Errorf("%+v: the response is %d %.200q", testCase, status, text)
		}
	}
}
