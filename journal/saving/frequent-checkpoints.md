# Large sites are saved every layer or two

## The model
