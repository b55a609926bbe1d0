package grouplink

// MaxDescriptorsPerMachine bounds the sockets to and from one other machine, except those that carry a request, which the API
// counts. Each lane exists in both directions, and briefly twice when its link is replaced.
const MaxDescriptorsPerMachine = maxIdleConnections + 4*int(laneCount)

// MaxHandshakes bounds the accepted connections that have not proved to be a machine's. Further ones wait in the listen queue.
const MaxHandshakes = 64
