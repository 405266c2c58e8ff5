# Fewer rewrites of young rows
