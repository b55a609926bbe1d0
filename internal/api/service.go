package api

import (
	"context"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/message"
)

// queryService makes a call that returns at once.
func queryService[T any](backend Backend, query func(message.Service) (T, error)) (result T, err error) {
	backend.Do(func(_ clock.Instant, service message.Service) { result, err = query(service) })
	return result, err
}

// AwaitResult starts a call under the relay's mutex and waits for its done callback.
func AwaitResult[T any](ctx context.Context, backend Backend, start func(now clock.Instant, service message.Service, done func(T, error))) (T, error) {
	var result T
	completed := make(chan error, 1)
	backend.Do(func(now clock.Instant, service message.Service) {
		start(now, service, func(value T, err error) {
			result = value
			completed <- err
		})
	})
	select {
	case err := <-completed:
		return result, err
	case <-ctx.Done():
		return *new(T), message.Refuse(message.CodeUnavailable, "the request ended before its write was committed")
	}
}

// AwaitCommit is AwaitResult for a call without a result.
func AwaitCommit(ctx context.Context, backend Backend, start func(now clock.Instant, service message.Service, done func(error))) error {
	_, err := AwaitResult(ctx, backend, func(now clock.Instant, service message.Service, done func(struct{}, error)) {
		start(now, service, func(err error) { done(struct{}{}, err) })
	})
	return err
}
