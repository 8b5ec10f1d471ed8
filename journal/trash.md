# Keep what a tool or an undo removes
