package gateway

// A Receipt stands for a recorded read whose answer is still to be written.
type Receipt struct{}
