# Warming up on real traffic
