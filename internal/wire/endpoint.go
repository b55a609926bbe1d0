package wire

import "net/netip"

// AppendEndpoint appends an IP address and port with a length prefix.
func AppendEndpoint(buffer []byte, endpoint netip.AddrPort) []byte {
	var scratch [18]byte
	encoded, _ := endpoint.AppendBinary(scratch[:0]) // never fails
	return AppendBytes(buffer, encoded)
}

// Endpoint reads a value written by AppendEndpoint.
func (r *Reader) Endpoint() (endpoint netip.AddrPort) {
	if endpoint.UnmarshalBinary(r.Bytes()) != nil {
		r.Fail()
	}
	return endpoint
}

// UnmapEndpoint gives an IPv4 endpoint one form, whether or not the socket is dual-stack.
func UnmapEndpoint(endpoint netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(endpoint.Addr().Unmap(), endpoint.Port())
}
