package network

import (
	"encoding/binary"
	"encoding/xml"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"mosaiccommons.example/hypermesh/internal/cluster"
	"mosaiccommons.example/hypermesh/internal/lab/faulttest"
)

const (
	routerAddress = "192.168.0.1"
	// takenPort is the relay's own, which each mock router has given to another machine.
	takenPort, freePort = 7400, 27400
)

// mockRouter answers requests for port mappings in the namespace of a relay's router, and applies them there.
type mockRouter struct {
	t         *testing.T
	namespace string

	mutex    sync.Mutex
	mappings map[string]bool // by "udp" and "tcp"
}

func startMockRouter(t *testing.T, process *cluster.Process, kind access) *mockRouter {
	t.Helper()
	r := &mockRouter{t: t, namespace: fmt.Sprint("router", process.Index), mappings: map[string]bool{}}
	opened := make(chan error)
	go func() {
		runtime.LockOSThread() // the thread ends with the goroutine
		opened <- r.openSockets(kind)
	}()
	faulttest.RequireNoError(t, <-opened)
	return r
}

// openSockets moves its thread into the router's namespace.
func (r *mockRouter) openSockets(kind access) error {
	namespace, err := os.Open("/run/netns/" + r.namespace)
	if err != nil {
		return err
	}
	defer namespace.Close()
	if err := unix.Setns(int(namespace.Fd()), unix.CLONE_NEWNET); err != nil {
		return err
	}
	if kind != routerWithUPnP {
		socket, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.ParseIP(routerAddress), Port: 5351})
		if err == nil {
			r.serveDatagrams(socket, map[access]func([]byte) []byte{routerWithNATPMP: r.answerNATPMP, routerWithPCP: r.answerPCP}[kind])
		}
		return err
	}
	lan, lanError := net.InterfaceByName("lan")
	socket, socketError := net.ListenMulticastUDP("udp4", lan, &net.UDPAddr{IP: net.IPv4(239, 255, 255, 250), Port: 1900})
	listener, listenerError := net.Listen("tcp4", routerAddress+":5000")
	if err := errors.Join(lanError, socketError, listenerError); err != nil {
		return err
	}
	r.serveDatagrams(socket, func([]byte) []byte { return []byte(searchResponse) })
	r.t.Cleanup(func() { _ = listener.Close() })
	go func() { _ = (&http.Server{Handler: r, ReadTimeout: time.Minute}).Serve(listener) }()
	return nil
}

func (r *mockRouter) serveDatagrams(socket *net.UDPConn, answer func(request []byte) []byte) {
	r.t.Cleanup(func() { _ = socket.Close() })
	go func() {
		for {
			request := make([]byte, 1500)
			size, source, err := socket.ReadFromUDPAddrPort(request)
			if err != nil {
				return
			}
			_, _ = socket.WriteToUDPAddrPort(answer(request[:size]), source)
		}
	}()
}

// setMapping leaves the rule of a removed mapping in place, because no test dials it afterwards.
func (r *mockRouter) setMapping(protocol string, externalPort, internalPort uint16, isAdded bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if isAdded && !r.mappings[protocol] {
		rule := fmt.Sprintf("add rule ip router ports iifname wan %s dport %d dnat to 192.168.0.2:%d", protocol, externalPort, internalPort)
		if output, err := exec.CommandContext(r.t.Context(), "ip", "netns", "exec", r.namespace, "nft", rule).CombinedOutput(); err != nil {
			r.t.Errorf("%s: %v: %s", rule, err, output)
		}
	}
	r.mappings[protocol] = isAdded
}

func (r *mockRouter) hasMapping() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.mappings["udp"] || r.mappings["tcp"]
}

// answerNATPMP follows section 3.3 of RFC 6886.
func (r *mockRouter) answerNATPMP(request []byte) []byte {
	internalPort, lifetime := request[4:6], request[8:12]
	r.setMapping(map[byte]string{1: "udp", 2: "tcp"}[request[1]], freePort, binary.BigEndian.Uint16(internalPort), binary.BigEndian.Uint32(lifetime) > 0)
	return slices.Concat([]byte{0, request[1] | 0x80, 0, 0, 0, 0, 0, 1}, internalPort, binary.BigEndian.AppendUint16(nil, freePort), lifetime)
}

// answerPCP follows sections 7, 9 and 11.1 of RFC 6887.
func (r *mockRouter) answerPCP(request []byte) []byte {
	const unsupportedVersion = 1
	if len(request) != 60 || request[0] != 2 || request[1] != 1 || net.IP(request[8:24]).String() != "192.168.0.2" {
		return append([]byte{2, request[1] | 0x80, 0, unsupportedVersion}, make([]byte, 20)...)
	}
	protocol := map[byte]string{syscall.IPPROTO_UDP: "udp", syscall.IPPROTO_TCP: "tcp"}[request[36]]
	r.setMapping(protocol, freePort, binary.BigEndian.Uint16(request[40:]), binary.BigEndian.Uint32(request[4:]) > 0)
	request[1] |= 0x80
	clear(request[8:24])
	binary.BigEndian.PutUint16(request[42:], freePort)
	return request
}

const (
	searchResponse = "HTTP/1.1 200 OK\r\nST: urn:schemas-upnp-org:device:InternetGatewayDevice:1\r\nUSN: uuid:1\r\n" +
		"LOCATION: http://" + routerAddress + ":5000/device\r\n\r\n"
	deviceDescription = `<root xmlns="urn:schemas-upnp-org:device-1-0"><device><deviceList><device><serviceList><service>
<serviceType>urn:schemas-upnp-org:service:WANIPConnection:1</serviceType><controlURL>/control</controlURL>
</service></serviceList></device></deviceList></device></root>`
	soapEnvelope = `<s:Envelope xmlns:s="http://schemas.xmlsoap.org/soap/envelope/"><s:Body>%s</s:Body></s:Envelope>`
	soapFault    = `<s:Fault><detail><UPnPError><errorCode>%d</errorCode></UPnPError></detail></s:Fault>`
)

// ServeHTTP is a UPnP gateway device that grants only permanent mappings.
func (r *mockRouter) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	const conflictInMappingEntry, onlyPermanentLeasesSupported = 718, 725
	var envelope struct {
		Body struct {
			Action struct {
				XMLName                          xml.Name
				NewProtocol                      string
				NewExternalPort, NewInternalPort uint16
				NewLeaseDuration                 int
			} `xml:",any"`
		}
	}
	err := xml.NewDecoder(request.Body).Decode(&envelope)
	writeFault := func(code int) {
		w.WriteHeader(http.StatusInternalServerError)
		fmt.Fprintf(w, soapEnvelope, fmt.Sprintf(soapFault, code))
	}
	switch action := envelope.Body.Action; {
	case request.Method == http.MethodGet:
		fmt.Fprint(w, deviceDescription)
	case err != nil:
		r.t.Errorf("decode a UPnP request: %v", err)
	case action.XMLName.Local == "GetStatusInfo":
		fmt.Fprintf(w, soapEnvelope, "<GetStatusInfoResponse><NewConnectionStatus>Connected</NewConnectionStatus><NewUptime>1</NewUptime></GetStatusInfoResponse>")
	case action.NewExternalPort == takenPort:
		writeFault(conflictInMappingEntry)
	case action.NewLeaseDuration != 0:
		writeFault(onlyPermanentLeasesSupported)
	default:
		r.setMapping(strings.ToLower(action.NewProtocol), action.NewExternalPort, action.NewInternalPort, action.XMLName.Local == "AddPortMapping")
		fmt.Fprintf(w, soapEnvelope, "")
	}
}
