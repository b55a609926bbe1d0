package portmap

import (
	"context"
	"errors"
	"math/rand/v2"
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

	faultPortTaken     = 718
	faultPermanentOnly = 725
	firstDynamicPort   = 49152
)

// connectionService is what the three versions of a router's connection service share.
type connectionService interface {
	AddPortMappingCtx(ctx context.Context, remoteHost string, externalPort uint16, protocol string,
		internalPort uint16, client string, isEnabled bool, description string, leaseSeconds uint32) error
	DeletePortMappingCtx(ctx context.Context, remoteHost string, externalPort uint16, protocol string) error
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
	responses, err := ssdp.RawSearch(searchCtx, searcher, gatewayDeviceType, searchCount)
	for _, response := range responses {
		location, _ := response.Location() // RawSearch has checked it
		if location.Hostname() != r.gateway.String() {
			continue
		}
		device, err := goupnp.DeviceByURLCtx(ctx, location)
		if err != nil {
			return nil, err
		}
		if service := selectService(device); service != nil {
			return service, nil
		}
	}
	return nil, errors.Join(errors.New("the gateway has announced no connection service"), err)
}

func selectService(device *goupnp.RootDevice) connectionService {
	if found, _ := internetgateway2.NewWANIPConnection2ClientsFromRootDevice(device, nil); len(found) > 0 {
		return found[0]
	}
	if found, _ := internetgateway2.NewWANIPConnection1ClientsFromRootDevice(device, nil); len(found) > 0 {
		return found[0]
	}
	if found, _ := internetgateway2.NewWANPPPConnection1ClientsFromRootDevice(device, nil); len(found) > 0 {
		return found[0]
	}
	return nil
}
