package portmap

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"net/netip"
	"strings"
	"time"

	"github.com/huin/goupnp"
	"github.com/huin/goupnp/dcps/internetgateway2"
	"github.com/huin/goupnp/httpu"
	"github.com/huin/goupnp/soap"
	"github.com/huin/goupnp/ssdp"
)

const (
	gatewayDeviceType = "urn:schemas-upnp-org:device:InternetGatewayDevice:1" // version 2 answers it too
	searchCount       = 2
	upnpAttemptCount  = 4
	maxRedirectCount  = 3

	faultPortTaken     = 718
	faultPermanentOnly = 725
	firstDynamicPort   = 49152
)

// routerClient ignores HTTP_PROXY, because no proxy reaches the router as this machine. It follows no redirect to another host.
var routerClient = http.Client{
	Transport: &http.Transport{DisableKeepAlives: true},
	CheckRedirect: func(request *http.Request, previous []*http.Request) error {
		if len(previous) > maxRedirectCount || request.URL.Hostname() != previous[0].URL.Hostname() {
			return http.ErrUseLastResponse
		}
		return nil
	},
}

func init() { goupnp.HTTPClientDefault = &routerClient } // the library's only way to set the client for descriptions

// connectionService is what the three versions of a router's connection service share.
type connectionService interface {
	AddPortMappingCtx(ctx context.Context, remoteHost string, externalPort uint16, protocol string,
		internalPort uint16, client string, isEnabled bool, description string, leaseSeconds uint32) error
	DeletePortMappingCtx(ctx context.Context, remoteHost string, externalPort uint16, protocol string) error
	GetStatusInfoCtx(ctx context.Context) (status, lastError string, uptimeSeconds uint32, err error)
	GetServiceClient() *goupnp.ServiceClient
}

// upnpRouter speaks the Internet Gateway Device protocol of UPnP.
type upnpRouter struct {
	gateway, local netip.Addr
	service        connectionService // nil until it is discovered
}

func (r *upnpRouter) requestPort(ctx context.Context, request portRequest) (_ portRequest, err error) {
	if r.service == nil {
		r.service, err = r.discoverService(ctx)
	}
	if err != nil {
		return request, err
	}
	ctx, cancel := context.WithTimeout(ctx, upnpAttemptCount*requestTimeout)
	defer cancel()
	protocol, leaseSeconds := strings.ToUpper(request.network), uint32(request.lifetime/time.Second)
	if request.lifetime == 0 {
		return request, r.service.DeletePortMappingCtx(ctx, "", request.externalPort, protocol)
	}
	for range upnpAttemptCount {
		err = r.service.AddPortMappingCtx(ctx, "", request.externalPort, protocol, request.internalPort, r.local.String(), true, "hypermesh", leaseSeconds)
		switch code := getFaultCode(err); {
		case code == faultPortTaken && request.network == "udp": // the request for TCP follows, with the same port
			request.externalPort = firstDynamicPort + rand.N[uint16](1<<16-firstDynamicPort)
		case code == faultPermanentOnly:
			leaseSeconds = 0
		default:
			return request, err
		}
	}
	return request, err
}

func getFaultCode(err error) int {
	if fault, isFault := errors.AsType[*soap.SOAPFaultError](err); isFault {
		return fault.Detail.UPnPError.Errorcode
	}
	return 0
}

// discoverService ignores every device but the gateway, which any other could otherwise pose as.
func (r *upnpRouter) discoverService(ctx context.Context) (connectionService, error) {
	searcher, err := httpu.NewHTTPUClientAddr(r.local.String())
	if err != nil {
		return nil, err
	}
	defer searcher.Close()
	searchCtx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	responses, err := ssdp.RawSearch(searchCtx, searcher, gatewayDeviceType, searchCount) //nolint:bodyclose // each is a parsed datagram
	for _, response := range responses {
		location, _ := response.Location() // RawSearch has checked it
		if location.Hostname() != r.gateway.String() {
			continue
		}
		device, err := goupnp.DeviceByURLCtx(ctx, location)
		if err != nil {
			return nil, err
		}
		if service := selectService(ctx, listServices(device)); service != nil {
			return service, nil
		}
	}
	return nil, errors.Join(errors.New("the gateway has announced no connection service"), err)
}

// listServices returns the newer versions first. An error of the library means that the device has no such service.
func listServices(device *goupnp.RootDevice) (services []connectionService) {
	ip2, _ := internetgateway2.NewWANIPConnection2ClientsFromRootDevice(device, nil)
	ip1, _ := internetgateway2.NewWANIPConnection1ClientsFromRootDevice(device, nil)
	ppp, _ := internetgateway2.NewWANPPPConnection1ClientsFromRootDevice(device, nil)
	return appendServices(appendServices(appendServices(services, ip2), ip1), ppp)
}

func appendServices[S connectionService](services []connectionService, added []S) []connectionService {
	for _, service := range added {
		service.GetServiceClient().SOAPClient.HTTPClient = routerClient
		services = append(services, service)
	}
	return services
}

// selectService returns the first service that is connected, because a router also lists its unused kinds of
// uplink. Failing that, it prefers one that does not report its status. It returns nil only if there is no service.
func selectService(ctx context.Context, services []connectionService) connectionService {
	var unknown, disconnected connectionService
	for _, service := range services {
		statusCtx, cancel := context.WithTimeout(ctx, requestTimeout)
		status, _, _, err := service.GetStatusInfoCtx(statusCtx)
		cancel()
		switch {
		case status == "Connected", status == "Up": // err may concern another field, such as a missing uptime
			return service
		case err != nil && status == "":
			unknown = cmp.Or(unknown, service)
		default:
			disconnected = cmp.Or(disconnected, service)
		}
	}
	return cmp.Or(unknown, disconnected)
}
