# The path of a short request
