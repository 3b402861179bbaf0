package fleet

// awaitStop does not wait here.
func awaitStop(int) {}
