package grouplink

import "crypto/tls"

// isRefused reports whether sender has left the group. A release without record versions can learn that only from its logs' frames.
func (n *Network) isRefused(sender Machine) bool {
	return sender.RecordVersion != 0 && n.config.HasLeft(sender.ID)
}

// announceDeparture answers the pings of a refused machine, and discards all that it sends.
func announceDeparture(connection *tls.Conn, reader frameReader) error {
	for {
		frame, err := reader.readFrame()
		if err == nil && len(frame) > 0 && frameKind(frame[0]) == kindPing {
			_, err = connection.Write(departureAnswer)
		}
		if err != nil {
			return err
		}
	}
}
