package portmap

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"testing"

	"github.com/huin/goupnp"
)

const (
	serviceDescription = `<service><serviceType>urn:schemas-upnp-org:service:%s</serviceType><controlURL>%s</controlURL></service>`
	statusResponse     = `<s:Envelope xmlns:s="http://schemas.xmlsoap.org/soap/envelope/"><s:Body><GetStatusInfoResponse>` +
		`<NewConnectionStatus>%s</NewConnectionStatus></GetStatusInfoResponse></s:Body></s:Envelope>`
)

// startRouter serves a device with the services /ip, /second-ip and /ppp. One without a status does not implement GetStatusInfo.
func startRouter(t *testing.T, statusByPath map[string]string) *goupnp.RootDevice {
	router := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch status := statusByPath[r.URL.Path]; {
		case r.Method == http.MethodGet:
			fmt.Fprintf(w, `<root xmlns="urn:schemas-upnp-org:device-1-0"><device><serviceList>`+serviceDescription+serviceDescription+serviceDescription+`</serviceList></device></root>`,
				"WANIPConnection:1", "/ip", "WANIPConnection:1", "/second-ip", "WANPPPConnection:1", "/ppp")
		case status == "":
			w.WriteHeader(http.StatusInternalServerError)
		default:
			fmt.Fprintf(w, statusResponse, status)
		}
	}))
	t.Cleanup(router.Close)
	location, _ := url.Parse(router.URL)
	device, err := goupnp.DeviceByURLCtx(t.Context(), location)
	if err != nil {
		t.Fatal(err)
	}
	return device
}

func TestConnectedServiceIsSelectedWithoutTheProxy(t *testing.T) {
	// The default transport exempts loopback from HTTP_PROXY, so this one stands for a proxy that cannot reach the router.
	defer func(previous http.RoundTripper) { http.DefaultTransport = previous }(http.DefaultTransport)
	http.DefaultTransport = http.NewFileTransport(http.Dir(t.TempDir()))
	for expected, statusByPath := range map[string]map[string]string{
		"/ppp":       {"/ip": "Disconnected", "/ppp": "Connected"},
		"/second-ip": {"/ip": "Unconfigured", "/ppp": "Disconnected"},
		"/ip":        {"/ip": "Connecting", "/second-ip": "Disconnected", "/ppp": "Disconnected"},
	} {
		selected := selectService(t.Context(), listServices(startRouter(t, statusByPath)))
		if path := selected.GetServiceClient().SOAPClient.EndpointURL.Path; path != expected {
			t.Errorf("with the statuses %v the service is %s, expected %s", statusByPath, path, expected)
		}
	}
}
