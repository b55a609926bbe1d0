package portmap

import (
	"context"
	"net/netip"
	"time"

	natpmp "github.com/jackpal/go-nat-pmp"
)

// natPMPRouter speaks RFC 6886.
type natPMPRouter struct{ gateway netip.Addr }

func (r natPMPRouter) requestPort(_ context.Context, request portRequest) (portRequest, error) {
	if request.lifetime == 0 {
		request.externalPort = 0
	}
	client := natpmp.NewClientWithTimeout(r.gateway.AsSlice(), requestTimeout)
	result, err := client.AddPortMappingWithDuration(request.network, int(request.internalPort), int(request.externalPort), request.lifetime)
	if err == nil {
		request.externalPort, request.lifetime = result.MappedExternalPort, time.Duration(result.PortMappingLifetimeInSeconds)*time.Second
	}
	return request, err
}
