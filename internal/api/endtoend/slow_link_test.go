package endtoend

import (
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/api/apitest"
	"mosaiccommons.example/hypermesh/internal/config"
)

// throttledBody yields at most bytesPerSecond.
type throttledBody struct {
	io.ReadCloser
	bytesPerSecond int
}

func (b throttledBody) Read(buffer []byte) (int, error) {
	size, err := b.ReadCloser.Read(buffer[:min(len(buffer), b.bytesPerSecond)])
	time.Sleep(time.Duration(size) * time.Second / time.Duration(b.bytesPerSecond))
	return size, err
}

func (c *testCluster) newForwarder(handle string) *httputil.ReverseProxy {
	target, err := url.Parse(c.findHome(handle).APIURL)
	apitest.RequireNoError(c.t, err)
	forwarder := httputil.NewSingleHostReverseProxy(target)
	forwarder.FlushInterval = -1
	return forwarder
}

func startHTTPServer(t *testing.T, handler http.Handler) (serverURL string) {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return server.URL
}

func TestBrowsersLoadAPageThatOutlastsTheirTimeout(t *testing.T) {
	for name, transferSeconds := range map[string]int{"console": 43, "example": 18} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 3)
			home := c.findHome("alice")
			c.updateSettings(home.Index, func(settings *config.Settings) { settings.API.AllowedOrigins = []string{"*"} })
			c.runCommand("send --wait --timeout 1m --from bob --to alice", strings.Repeat("text ", 3000))
			forwarder := c.newForwarder("alice")
			forwarder.ModifyResponse = func(response *http.Response) error {
				if strings.HasSuffix(response.Request.URL.Path, "/events") {
					response.Body = throttledBody{response.Body, 15000 / transferSeconds}
				}
				return nil
			}
			proxyURL := startHTTPServer(t, forwarder)
			var page *browser
			if name == "console" {
				page = startBrowser(t, proxyURL)
				c.signIn(page)
			} else {
				page = startBrowser(t, startHTTPServer(t, http.FileServer(http.Dir(moduleRoot+"/examples/browser"))))
				page.submitForm("#connection", proxyURL, "alice", home.Accounts["alice"])
			}
			time.Sleep(time.Duration(transferSeconds) * time.Second) // the least that the page takes
			page.waitForText("#messages, #log", "text text")
		})
	}
}
