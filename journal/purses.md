# Purses
