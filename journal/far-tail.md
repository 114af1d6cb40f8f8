# The tail of a read from another region
