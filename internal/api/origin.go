package api

import (
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/message"
)

const anyOrigin = "*"

// checkHost defeats DNS rebinding, in which a page reaches this listener under its own DNS name.
// Under TLS the certificate already does.
func (h *Handler) checkHost(r *http.Request) error {
	host := (&url.URL{Host: r.Host}).Hostname()
	if _, err := netip.ParseAddr(host); err == nil || host == "" || r.TLS != nil ||
		strings.EqualFold(host, "localhost") || containsFold(h.config.AllowedHosts, host) {
		return nil
	}
	return message.Refuse(message.CodeForbidden, "host %.100q is not in the relay's api.allowed_hosts setting", host)
}

// checkOrigin refuses a request from a page of a foreign origin unless that origin is allowed.
func (h *Handler) checkOrigin(response http.Header, r *http.Request) error {
	origin := r.Header.Get("Origin")
	if origin == "" || origin == "http://"+r.Host || origin == "https://"+r.Host {
		return nil
	}
	if !containsFold(h.config.AllowedOrigins, origin) && !slices.Contains(h.config.AllowedOrigins, anyOrigin) && !containsFold(listOrigins(h.config.ListMachineURLs()), origin) {
		return message.Refuse(message.CodeForbidden, "origin %.100q is not in the relay's api.allowed_origins setting", origin)
	}
	response.Set("Access-Control-Allow-Origin", origin)
	response.Set("Access-Control-Expose-Headers", "Retry-After, "+client.TimeHeader+", "+client.GroupHeader+", "+client.MachinesHeader)
	response.Set("Vary", "Origin")
	return nil
}

func listOrigins(machineURLs []string) (origins []string) {
	for _, machineURL := range machineURLs {
		if parsed, err := url.Parse(machineURL); err == nil {
			defaultPort := map[string]string{"http": ":80", "https": ":443"}[parsed.Scheme] // which an Origin header omits
			origins = append(origins, parsed.Scheme+"://"+strings.TrimSuffix(parsed.Host, defaultPort))
		}
	}
	return origins
}

func containsFold(names []string, name string) bool {
	return slices.ContainsFunc(names, func(candidate string) bool { return strings.EqualFold(candidate, name) })
}

func isPreflight(r *http.Request) bool {
	return r.Method == http.MethodOptions && r.Header.Get("Access-Control-Request-Method") != ""
}

func answerPreflight(w http.ResponseWriter) {
	w.Header().Set("Access-Control-Allow-Methods", "GET, POST, PUT, DELETE")
	w.Header().Set("Access-Control-Allow-Headers", "Authorization, Content-Type, Last-Event-ID")
	w.Header().Set("Access-Control-Max-Age", "600")
	w.WriteHeader(http.StatusNoContent)
}
