package browsertest

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/api/clustertest"
	"mosaiccommons.example/hypermesh/internal/config"
)

func TestBrowsersLoadAPageThatOutlastsTheirTimeout(t *testing.T) {
	for name, transferSeconds := range map[string]int{"console": 43, "example": 18} {
		t.Run(name, func(t *testing.T) {
			c := clustertest.StartCluster(t, 3)
			home := c.FindHome("alice")
			c.UpdateSettings(home.Index, func(settings *config.Settings) { settings.API.AllowedOrigins = []string{"*"} })
			c.RunCommand("send --wait --timeout 1m --from bob --to alice", strings.Repeat("text ", 3000))
			forwarder := c.NewForwarder("alice")
			forwarder.ModifyResponse = func(response *http.Response) error {
				if strings.HasSuffix(response.Request.URL.Path, "/events") {
					response.Body = clustertest.ThrottledBody{ReadCloser: response.Body, BytesPerSecond: 15000 / transferSeconds}
				}
				return nil
			}
			proxyURL := clustertest.StartHTTPServer(t, forwarder)
			var page *browser
			if name == "console" {
				page = startBrowser(t, proxyURL)
				signIn(c, page)
			} else {
				page = startBrowser(t, clustertest.StartHTTPServer(t, http.FileServer(http.Dir(clustertest.ModuleRoot+"/examples/browser"))))
				page.submitForm("#connection", proxyURL, "alice", home.Accounts["alice"])
			}
			time.Sleep(time.Duration(transferSeconds) * time.Second) // the least that the page takes
			page.waitForText("#messages, #log", "text text")
		})
	}
}
