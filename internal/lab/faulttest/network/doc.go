// Package network has the scenarios of package faulttest with hostile peers, NAT and slow links.
package network
